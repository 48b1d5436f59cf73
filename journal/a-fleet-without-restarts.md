# A fleet without restarts

**The problem.** In the review of commit 13063706, a new cluster secret took three restarts of every node: 450 for 150 nodes, and 116 s for six. Kubernetes needed wrappers, as `check-config` refused a host name, a secret of mode 0440 and `${HOSTNAME}`. Ansible's second run made a second key, and failed at the bucket.
No new stored format or message was allowed. Nothing here was tried on Kubernetes itself.

## The cluster's secret

A node reads its files every 2 s, as it did its certificate. A well-formed secret can still be the wrong one, and a tool puts it on all nodes at once.

| Option | Why not |
|---|---|
| Take whatever parses | A wholly new secret, or a pass that overtakes the one before, splits the cluster. |
| Take it if the old and new files accept each other's first line, as `setup` demands | It does not see that a peer lacks the last pass, and refuses the cure of a node that has the wrong secret. |
| **Call every peer with the old and with the new, and take it if none is lost and some peer answers** | Chosen. It uses a call that commit 13063706 has. While a file waits, each node dials each peer twice every 2 s. |

A peer that is down cannot object, and must get the same file before it starts.

New credentials for new connections are not enough: a busy connection never ends, so a thief's would outlive the rotation. A server therefore checks its peer's key at each heartbeat. That alone would break honest connections in the third pass, with calls on them.
So a node dials anew at each change, and its old connections finish their calls and fall idle. The test makes the three passes under load, on etcd and in `dev`, with no failed request. It also passed without dialling anew, in two runs, so that precaution's gain is not shown. The count of sent calls starts again at each pass.

## Limits

The S3 port's limits on connections and its three timeouts follow the file. `s3.client_memory_mib` and the latency limits do not, as they are fixed into budgets and into simulated code. The log names each changed setting that waits for a restart.
The port stopped accepting while it had more sockets than its limit, as it took them for evicted ones that were closing. After a lower limit that could have shut out new clients, so it now also looks at how many are really closing. That was found by reading, and the test passes without it.

## Names and the environment

- **A name is looked up once, and the map gets the address.** Older nodes read only an address there. A node whose address changes must restart, as a pod does anyway.
- The system's resolver reads `10.0.1` as 10.0.0.1, and Debian gives a machine's own name 127.0.1.1. Both are refused, and so is a name with several addresses.
- **Overrides, and no `${VAR}` in the file.** Expansion covers no numbers or lists, and would change what a `$` in an existing file means. The prefix is `CAIRN__`, as Kubernetes sets `CAIRN_PORT` and the like for a service of that name.
- Any group may read a secret. To demand one of the process's own would refuse root, who runs `cairn admin --config`.

## Making a key twice

| Option | Why not |
|---|---|
| Show the old key's secret again | A script that replaces a key would hand out the old one, and then revoke it. |
| Refuse in the node | The console and users of `POST /v1/commands` take a name for a mere label. |
| An id that is derived from the name | It would make a race safe, but an id could come back after a restore. |
| **`cairn admin` looks for the name first, and shows only the id** | Chosen. Two commands at the same moment can still make two keys. |

## Files as people save them

Of 24 variants of a node's file, and 10 each of a token, a secret and a master key, 45 were accepted. The other nine were empty, incomplete or not TOML, and were refused. A byte order mark before a secret is now dropped.
