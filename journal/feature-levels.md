# Feature levels, and checking the resulting map

## The problem

Every upgrade so far stopped the whole cluster, which 150 nodes cannot afford. Messages and records are positional, so an old node cannot read a new variant.
Each node also applies each delta for itself, and only the deltas were digested. An earlier study pointed out that two builds with different rules would get different maps, and that nothing would show it.

## Formats

The study proposed that the new build write exactly the bytes of d2576b7 until an upgrade is finished. Six changes to the map were under way at once, and each would have needed two writers.
So this upgrade is a last full stop: formats 7 and 9 are only read, through frozen types, and their deltas replay by their own rules.

The guard is a law: converting an old map and replaying an old delta gives the converted next map. `format_9.bin` has 341 such steps, written by d2576b7 with a few lines added to dump them
from its tests and random runs. For each of the 44 kinds of change, it keeps the smallest step in which each field was seen to change. Those reached 36 kinds, and the rest were scripted.

## Who is ready

| Option | Verdict |
|---|---|
| Each node records its level in the map, and the raise is a rule of the map | No race. But after a full stop a thousand nodes would each propose a change, and one that was relayed late would bring the race back. Not built. |
| The command asks every node, and all must answer | One of 150 nodes is often down. |
| **It asks every node, and goes by the last report of a silent one** | Chosen. The change names the last node that was checked, so one that joins meanwhile stops it. A node that goes back at that very moment is missed, and then exits. |

A raise is ratified like any change of shape, and features wait for that. It is also an entry of the catalog, and any entry of a higher level brings that level back with it.

**A trap.** A node's vow can be ahead of its saved map. A node that cannot apply a delta in between stops short of its vow, and used to conclude that the registry was restored. It then *disowned* the log,
which stops every node's changes until a rebuild. So one node that went back would have harmed the cluster. The level now stands at the start of each snapshot and delta, where any build can read it, and the node exits first.

The test on real processes uses one build, held to level 1 by `cluster.max_level`, unless it is given a second one. By itself it shows the mechanism, and not that two builds agree.
It also passed once with a second program as the old release, built from the same commit with `Level::LATEST` set to 1. No older release has the mechanism.

895 random upgrades under the usual faults broke no promise. Five faults were then planted together: no exit at an unknown level, no check of the checksum, no level in the catalog, no wait for ratification and no check of the nodes.
All six scenes and the random runs failed. One node that went back, and did not exit, was enough to fail a put.

The level's entry in the catalog shifted the timing of every run. That uncovered an older fault: a streamed put failed if all three members moved before its commit.

## Checking the result

| Option | Verdict |
|---|---|
| Hash the whole map at each delta | 150 ms at a thousand nodes (below). |
| Hash it every so many epochs | A node would act on a wrong map until then. |
| Hash only what the delta changed | Cheap, but blind to two conversions of an old map that differ. |
| **A sum with a term for each item, updated from what two maps do not share** | Chosen. It covers the whole map, and no rule has to remember to update it. |

Best of 300 runs (5 for the whole map), in the optimized test profile on a busy machine, with 12 disks and 10 buckets a node. Each cell is the time to apply the delta, and then to update the checksum.

| Nodes | Partitions | `MarkBehind` | `OpenDisk` | `Seal` | `CreateBucket` | Whole map: decode, checksum |
|--:|--:|--:|--:|--:|--:|--:|
| 15 | 16,384 | 2.2, 6.4 µs | 1.4, 9.7 µs | 1.4, 1.9 µs | 2.0, 1.4 µs | 1.1, 2.3 ms |
| 150 | 131,072 | 2.2, 6.4 µs | 1.6, 7.6 µs | 5.1, 3.1 µs | 3.1, 1.6 µs | 11, 19 ms |
| 1,000 | 1,048,576 | 3.5, 7.3 µs | 3.1, 9.3 µs | 79, 11 µs | 3.5, 1.5 µs | 83, 150 ms |

One part does grow: a change to a partition compares one pointer for each 256 partitions. Applying it already copies that list, at seven times the cost. A delta is 10 bytes longer, and its proposer applies it once more.
The whole map is summed at a start and after a snapshot.

**On a mismatch**, the first plan was to exit. But the odd node may be the *proposer*, and then the first upgraded node would stop all 149 others. What matters is that all have one map, and not whose rules made it.
So a node keeps its last map, has a peer that could follow write a snapshot, and goes on from that. It stays loud in `status` and the metrics. If nobody can follow, a rebuild of the registry drops the delta.
The simulator covers one odd follower, and a delta that nobody can follow. It does not cover an odd proposer among many, as its registry follows one set of rules.

## Samples

Samples that are written by hand cost a line for each variant, and miss the variants of nested enums. `serde-reflection` was not tried: it keys types by their bare names, and Cairn has two each of `Refusal`, `Answer` and `Call`.
So a small deserializer makes up a value for every variant of every enum that it meets. Bytes alone do not show two fields of one type changing places, so each line also has the fields' names.
Layouts that are not serde's have samples only where a test names them. The net crate's frames have a test of their own.

Rules are sampled too: the 341 steps are applied under the present rules, and a digest of the results is recorded for each kind of change.
