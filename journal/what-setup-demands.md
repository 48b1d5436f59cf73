# What `setup` demands

## The problem

The review of commit 13063706 ranked what an operator meets first, and found defaults at the top. With no options, objects, the admin token and every key's secret crossed the network in the clear, and one rack could get all three copies.
A shared etcd lost its history, and `--set cluster.lifecycle_day` reached real clusters. At most there was a warning.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Who enforces it | `setup`, off loopback. It names all that is lacking at once. | The node: a cluster that runs without TLS would stop at its upgrade. |
| A cluster that exists | It keeps the risks that it has, with warnings, and its new nodes follow the old. A new risk needs its word. | Demanding the words at every run, which would break "run the same `setup` again". |
| The words | `--no-tls` for both ports, as `[tls]` covers both, and `--plain-etcd` | One word for all: etcd's network is often another than the clients'. |
| Certificates of the operator's own | `--set tls.certificate_file` turns the cluster's authority off | Making one anyway, which `cairn admin` would then trust in place of the system's |
| Other keys in etcd | Refuse, unless they belong to another cluster of Cairn, which needs no history | Refusing those too: the manual tells operators to found a second cluster under another prefix. |
| An etcd whose access control hides other keys | Refuse | Going on: such an etcd is the likeliest to be shared. |

## What is left

etcd is looked at only when a cluster is founded, so a program that comes later still loses its history. A node whose file is written by hand is not checked.

The tests are in `cairn/tests/operation/defaults.rs`. Nothing was measured: [TLS's cost](who-may-do-what.md) was before.
