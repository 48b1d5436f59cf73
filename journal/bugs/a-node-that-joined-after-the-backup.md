# A cluster that is restored whole serves old values while a node that joined after the backup is away

Kind: wrong answer. Status: open. Found by: the review of commit 13e223f.

## How it showed

By reasoning, and then in a staged scene. The registry and all machines are backed up. A node joins, takes a seat and flushes a put. Everything else is
restored, and starts without that node. The value before the put is served.

## Cause

Compare two runs. In the first, everything loses power at time t, and all of it returns. In the second, D joins after t and takes writes, all else is restored to t, and D
is away. Nothing that is left knows of D, so the two runs have the same bytes and the same messages. Whatever serves in the first serves in the second.

## Attempts

None can succeed, short of having an operator confirm the list of nodes after every power cut that takes the registry, and every restart of `cairn dev`. That would break
the promise that the cluster heals by itself. So never restore the registry with the machines: start it empty, and name the later nodes in `rebuild-registry --with`.

## Test

`known_issue_a_restored_cluster_serves_without_a_node_that_joined_after_the_backup`, in `crates/sim/tests/cluster/registry_runs.rs`.

A disk that was added after the backup is [waited for](a-drive-that-the-map-lacks.md), as long as its node's configuration lists it. If that goes back too, the argument above covers it.
