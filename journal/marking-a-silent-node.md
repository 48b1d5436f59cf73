# Marking a silent node at once, and what etcd is still asked

After a rack was lost, [single requests took seconds](an-outage-does-not-lean-on-etcd.md#what-is-left). A disk needs 17 marks before all its partitions count as behind, and a write waits for each: 3,060 for a rack of 15 nodes.
The review of commit 13063706 also found etcd on the path of reads, and 43,000 probes in 10 s when the checker of lone reads was late.

## One mark for a node

| Option | |
|---|---|
| Send 17 marks for each disk at once | No new format. But a mark that no write needs would not be checked against the other members' marks. Not built. |
| Let the map count marks for each node | One dead disk and one straggler would mark a whole node. Not built. |
| **`MarkNodeBehind`**, at level 4 | It is proposed when two of a node's disks have missed writes, and the node ignores a call that needs no disk for 100 ms. It marks only where both other members are well. |

It was first built in commit 7bd63bcb. Reading that again found three faults. The change could be relayed to the very controller that it marks, and every other change of the node then waited behind it.
Each write to a partition that could not be spared proposed it again, and read etcd to have the refusal confirmed. And neither the model nor the list of rare paths knew of it. The model now tries it wherever it tries `MarkBehind`, and 700 random runs with two disks a node proposed it 142 times, with no violation.

| One run each | Before | After |
|---|--:|--:|
| 12 real nodes of 12 disks lose a rack of three, at 200 requests a second: deltas in the first 6 s | 329 | 8 |
| The same: calls to etcd, and MB out of it | 965, 1.90 | 279, 0.07 |
| The same: the longest request, in ms | 1,967 | 553 |
| Three simulated nodes of 12 disks, one cut off: deltas for 200 puts | 147 | under 10 |
| Simulated hard disks, 4 nodes of 2, one killed: waits for a mark | 44 | 4 |
| The same: the p99 of puts in the worst second, in ms | 1,000 to 1,700 | 303 |

The real runs are of `tools/lose_a_rack.py` on four shared cores, and "before" is commit 13063706, whose leak of watches adds to its bytes. The simulated "before" was taken by the tester of the elevator, on fuller and busier disks too.

**A miss:** in that "after" run, with the machine at a load of 65, giving the rack up failed 55 of 3,946 requests. "Before" had a quieter machine, and failed none. The cause was not found. Later builds, which start a rebuild in waves, failed no request in three such runs of 12 nodes, at loads of 55 to 230. Two of them also restarted three racks in turn.

**It costs** a round on each disk of a node that stalls for 0.3 s, and none of them can answer alone until that ends. Nodes of one disk gain nothing.

## Reads of etcd

With `memory_snapshots = false`, a scene counts every call to the registry in 6 s with 600 requests, and in 6 s with none. With the third member dead, or late by up to 9 ms, the requests add no call. With `true` they do, and the same scene demands that.
So the keepers that the review proposed, which would widen a known issue, were not built.

**A wrong guess:** that any delay under `behind_after` would be free. A member that reads have found slow gets only a quarter of that from a put. At 20 ms, where the scene allows 50, it was marked ten times in 3 s, and those marks and their rounds made 115 calls.
They are paced by the pauses between rounds, and not by requests. Two members that are both slow or away still make a read turn to the registry.

## Deputies

If the one checker was 0.6 s late, every node probed every node. A second square was found by reading: each node that starts has most nodes confirm its catalog, which among 1,000 takes half a million connections.

Among over 16 nodes, both are now left to the first three nodes that are up, in different zones. The next is asked when one fails or is late. A node asks all by itself only if all three refuse or are out of reach: if they are merely late, its request fails, since a storm would make them later.
`ConfirmCatalog` carries the asker's place in the map, so the deputy's round proves just what its own would have. Random runs use deputies from five nodes on.

| 24 simulated nodes, all asking at once | Before | After |
|---|--:|--:|
| Probes, with the checker late | 552 | at most 144 |
| `SyncCatalog` after a start of all | 552 | at most 72 |

To let a vouched registry stand in for the majority at every start would need no message. It was not built, as a false `trust-registry` would then let revoked keys in on nodes that could have known better.
**It costs** lone reads up to 1.2 s while the first two deputies are dead and not yet known to be, and fails them while all three hang.

## Probes kept a slow etcd slow

In an earlier start of 1,000 nodes, 3.1 million of etcd's 4.3 million calls were probes: a late call has its member probed, and an overloaded etcd makes every call late.
A node now probes a member 30 times at the old pace, and then every 2 s. A probe that is refused is repeated after half the time that has passed so far. The gain is arithmetic and a unit test.
**It costs** up to 2 s more to leave a member that dies while etcd is already slow.
