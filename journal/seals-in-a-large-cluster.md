# Seals in a large cluster

## The problem

Each partition with tombstones was sealed by a change of its own, and every node is sent every change. An earlier study measured 400 MB out of etcd for one cycle at 150 nodes. By its arithmetic that is 35 MB a second at 1,000.

My first guess was that the changes' bytes were all that mattered. But each delta also costs every node a message with its key and position, and each disk made about three deltas a period, many followed by a ratification.

## Three changes

1. **One change for each disk.** `SealIdle` seals each of a disk's partitions that has not been fenced for half a period, at just the epoch that `Seal` would have named. One that was fenced meanwhile still gets its own `Seal`.
   A property test holds the short form to the long one, also when it comes late or twice. So the model needs no new step.
2. **Common times.** With more than 32 disks, seals and the records of their rounds wait for one of 32 moments in a period, by the time of day. The controller then gathers them into a few deltas.
3. **The watch leaves out the log's head,** which was sent to every node with each delta and never used.

In the simulator, 30 nodes of 12 disks raised the floors of 8,192 partitions:

| | Deltas | Bytes of deltas |
|---|--:|--:|
| Neither | 2,360 | 104,265 |
| The first alone | 2,342 | 41,424 |
| The second alone | 450 | 76,484 |
| Both | 453 | 16,371 |
| Both, with 64 moments | 767 | 20,916 |

The simulator has no etcd, so the third was not measured alone. With all three, `tools/lose_a_rack.py` ran 24 nodes of 12 disks at 300 requests a second, with `seal_every` at 60 s, which is ten times the usual pace.
In the second to fourth minutes etcd sent 994, 1,517 and 1,978 KB a second before, and 173, 193 and 202 after. That is one run each, and includes the nodes' reports.

## What was not built

| Option | Why not |
|---|---|
| A list of exceptions, or a bitmap, of the partitions without tombstones | Either grows with the partitions. So a disk with more than four seals to make seals them all. |
| One seal for the whole cluster | It would fence every partition at once, and each disk must still record its round. |

## What it costs

- Each node is still sent a few changes for each disk, 45 bytes in the run above. So the load is nodes times *disks*: by arithmetic about 1 MB a second for 1,000 nodes of 12 disks.
- Partitions without tombstones may be sealed, and then take part in rounds.
- A seal and its rounds each wait up to 19 s. A disk that waits to record such a round starts no rebuild meanwhile.
