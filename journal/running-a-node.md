# Running a node

What the `cairn` command decides, around the cluster's logic. These choices were made by reasoning, unless a figure is
given. Figures are from the development profile on a 32-core machine that was very busy (load 80 to 110).

## Who may format a disk

A wrong path in a file must not cost a file system, and a drive that is slow to appear must not be taken for a new one.

| Option | Why not |
|---|---|
| Format whatever is blank, always | A mount that did not come up looks like a missing disk file. Making it anew would record the real disk as lost, which is for ever. |
| A `format` command that works on a stopped node | A disk needs an id from the map before it has a label, and swapping one drive of twelve would stop the other eleven. |
| A setting in the file | It stays there. |
| **Leave given once**: `--format` for one start, `admin add` or `replace` for one opening | |

The first version passed `replace`'s leave in as the disk's standing policy. Reading the disk's life again showed that the
next failure of that drive would then have had it erased and taken back, with nobody asking. The leave now ends when the disk
opens, and a test fails the same drive twice. The admin endpoint formats only paths that the node's own file lists, so its
token cannot overwrite anything else.

## Who may found a cluster

If a node founded one whenever it saw an empty registry, losing etcd would quietly give a new, empty cluster on top of the old
disks. So only `dev` and `setup` found, once, and remember that they did. Both write down the random lineage first, so a
founding that was cut short can be repeated and told from somebody else's.

## Knowing a `dev` node by its lock

Fault tools kill nodes and start them again themselves, so `dev` cannot rely on its children. Pid files would do until one
is stale and its number is reused. Each node holds a lock on its folder and writes its pid inside; a lock dies with its
process. With that, `dev` stops nodes that it did not start, and a `dev` that was killed adopts the nodes that outlived it.

## Status asks the nodes

The registry has a report from each node, and reading those would be one call. But an operator looks at `status` most when
the registry is what is wrong. So it asks every node, over the node port. `/health/whole` must do the same, needs no token,
and would let anybody multiply one request by the size of the cluster; callers that wait at the same time share one round.

## Starting and idling

| `cairn dev` | Until every node serves | Epochs used | An idle node | Clean stop |
|---|---|---|---|---|
| 3 nodes of 12 disks | 0.6 s | 38 | 21 MiB, 0.4% of a core | 0.06 s |
| 24 nodes of 2, `hdd` profile | 1.3 s | 85 | 20 MiB, 0.3% | 0.3 s |
| 100 nodes of 4 | 9.4 s | 341 | 22 MiB, 0.1% | 1.9 s |

One run each, on empty disks, idling for 10 s. A first start takes about three epochs a node, and all nodes race for each by
compare-and-swap, so that may grow faster than the cluster. It was not profiled.

Once in about thirty timed stops, a node took 13.7 s. Other builds were saturating the machine's one disk, the log had
nothing to say, and 25 more tries took 27 to 110 ms. The cause is not known. A node now logs it when it gives up waiting for
a disk or the registry.

## What the tests on real processes found

- **A failed drive stayed open for up to 15 s.** A housekeeping task held its store until its next tick, and the store held
  the device and its lock, so `replace` was refused with "in use". Simulated devices have no lock, so only real files showed it.
- **`replace` could hang.** It asked the task that retries a failed disk to give up, and waited. If the retry succeeded just
  then, the task never did.
- **Rebuilding a restored registry could refuse itself.** Asking the nodes for their maps made one of them disown the restored
  log, which moved the head that the rebuild was about to swap. It now tries again.
- **A rebuild that had worked was reported as failed**, in 2 of 60 runs. Two reads of the registry were under way; one took
  the node to the new log, and the other's answer was then judged against that, and not against where it had asked from.

## Carrying out the runbook as written

Two entries had no test on real processes: adding disks to a full cluster, and rebuilding the registry without a dead node. The first worked. The
second did not: the runbook says that requests fail "for a moment", and they were still failing two minutes later. After a rebuild no disk votes until it
has had a round, and a round with one peer gives the vote back only if the third member has been given up, which by default takes ten minutes.
The operator has just said that those nodes will never return, so `rebuild-registry --without` now gives their disks up itself.
