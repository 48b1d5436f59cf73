# Marking a silent node at once

After a rack was lost, [single requests took seconds](an-outage-does-not-lean-on-etcd.md#what-is-left). A disk needs 17 records before all its partitions count as behind, and a write waits for each: 3,060 for a rack of 15 nodes.
The logs of a starved run showed about 14 deltas a second, most with under ten records, and several lost races for each delta.

| Option | |
|---|---|
| Send 17 records for each disk at once | No new format. But a record that no write needs would not be checked against the other members' marks. Not built. |
| Let the map count records for each node | One dead disk and one straggler would mark a whole node. Not built. |
| **`MarkNodeBehind`**, at feature level 3 | Built. It is proposed when two of a node's disks have missed writes, and the node ignores a call that needs no disk for 100 ms. It marks only where both other members are well. |

## Measured

`tools/lose_a_rack.py`, 12 disks a node, ten racks, 2,000 requests a second, with a follower of etcd lost too. This is the longest request of each run, in seconds. "Before" is a release build of fa590a3d, and "after" a development build of 60fa40fd.
Most runs took turns, on a shared machine with a load of 20 to 85. A star means that the controller was in the lost rack, which by chance hit the old build more often.

| Nodes | Before | After |
|---|---|---|
| 48 | 3.8\*, 3.1\*, 6.1 (785 failed; starved even before the loss) | 0.41, 0.50, 1.03\*, 0.51 |
| 150 | 5.1\* (230 failed) | 0.54, 1.16 |
| 48, with etcd's leader lost and elections of 150 ms | not run | 0.65 |

No request of the new build failed, and no answer was wrong. **Half a second was met in only one run of seven.** In the worst three seconds, the p99 was under that in four.

## What it costs, and what is left

- A node that stalls for 0.3 s has all its disks marked. Each then runs a round, and cannot answer alone until that ends.
- Nodes of one disk gain nothing. Nodes still race when the controller is dead.
- With etcd's default elections, losing its leader still pauses clients. The guide now says so where etcd is first named. No warning was built.

The extra call shifted two scenes of clones into an older flaw: a round waited 5 s for a source that had lost power, though the map showed that it had opened again. It now stops waiting, and the scenes pass unchanged.
