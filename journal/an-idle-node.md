# What an idle node costs

The review of commit 13063706 could not start 1,000 nodes on one machine. An idle one made 38 calls a second, and took 17 to 36 ms of processor time a second. The target is 3 ms.

A profile showed no hot spot. A node of 12 disks woke 150 times a second, and a waking with cold caches costs about 70 µs, whatever it is for.

| What woke it | Now |
|---|---|
| Readiness read 15 keys each second, the same on every node | A *spot check* of one key's members, in turn. Each node has its own keys. |
| Readiness read four random nodes' clocks, which among 1,000 is four handshakes a second | The clock of one of those members, on the same connection |
| With no quorum, as in every first start, it did that 20 times a second | No clock is read until most keys answer |
| Three timers for each disk, and a dozen for the node, each at its own moment | `Runtime::nap` ends them at one whole second, and never late |
| The copies of the map were looked at ten times a second | When a disk opens or the registry is rebuilt, and every 5 s |
| Each connection woke twice after its last call | Once |
| Each disk counted the cluster's silent disks each second, and the log its avoided ones twice | Once for each map; and 500 disks a look |

## Measured

`tools/lose_a_rack.py --rate 0`, one run each, on four cores of a machine whose host took half of its time. **Both builds were made without link-time optimization,** at level 2. The changes were not timed singly, and only the last row's runs were back to back.

| | Commit 13063706 | After |
|---|--:|--:|
| Calls a second for each node | 38, by the review | 4.0 to 4.2 |
| Calls for 15 checks of readiness, among 12 simulated nodes | 630 | at most 60 |
| Wakings a second, 24 nodes of 12 disks | 151 | 54 |
| ms a second, 12 nodes of 12 disks | 8.3 | 3.6 |
| 24 nodes of 12 disks | 10.0 | 3.9 |
| 48 nodes of one disk | 9.8 | 3.2 |

**So the target was missed here, narrowly.** About two fifths of the profile's named frames are the four calls a second to etcd: a node's report and the reading before it, the run, and the lease.
They are how death, twins and restores are noticed, and were left alone.

**Later** the thread that tends logs on flash was found to wake four times a second where there is no flash. It now wakes once, and three more chores nap.
Among 48 nodes of one disk, in turns on a machine with a load of over 100, that took 4.75, 5.35 and 4.97 ms a second to 4.34, 4.63 and 4.55. A tenth less would bring [the 3.13 ms among 1,000](150-nodes-with-lanes.md#1000-nodes) under the target, but two tries to start those again failed.

## Failures are noticed as before, or a second later

Only the full check makes a node ready or unready, and its rule has not changed. A spot check passes only if all three members are up, vote and answer within 0.25 s, and one's clock agrees. Anything else has the full check run at once.
A node that is cut off altogether fails its next spot check. One that is cut off from half of the others passes it one time in eight, and is then found out a second later.

| Option | |
|---|---|
| Any recent success stands in for the check | One hot key would hide the loss of most others. Not built. |
| Eight keys every 3 s | Exactly the old bound, at 5 to 8 calls a second. But a stall of one second would make a node unready, where it takes three. Not built. |
| **A member that has answered a request in the last second is not asked** | A busy node then makes one call a second, for the clock. |
