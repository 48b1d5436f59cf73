# A cluster that is never restored starts by itself

## The problem

A restore of machines and etcd [looks just like a power cut](bugs/a-restored-registry-is-believed.md), so after one the cluster waits for every node and drive. Among 1,800 drives one is always dead, so nearly
every such cut ended in an outage until somebody ran `trust-registry`. No default can do better. But on physical machines the operator's answer is always the same, and can be given beforehand.

## The decision

The map keeps one fact, `is_never_restored`. With it, the controller does what `trust-registry` does once most nodes have agreed for 8 s, or all have. Reads then go as with `memory_snapshots = false`.

| Question | Chosen | Why |
|---|---|---|
| A setting of each node, or the map? | The map | Nodes cannot disagree, and it changes without a restart. |
| How long to wait for the rest? | Twice `silent_after` | An earlier study proposed a minute. If the word is true, no wait is needed. If it is false, a node that knows better is heard only if it runs, and each is probed before the vouching. |
| Must a node have read all its drives to agree? | No | Or one dead node and one dead drive would stop a cluster of three. |
| Mark disks as unvouched if all nodes agree? | No | A node that died just then would leave its partitions waiting for an operator. |
| Clear older marks, as `trust-registry` does? | No | They may be from a real restore, before the word was given. |
| Ratify the change? | Only taking it back | A rebuild must not bring the word back. Giving it must work while nodes wait, and they ratify nothing. The copy of the map on a drive may be old, and never has it. |
| Should a repeated `setup --never-restored` give the word? | No | An operator may have taken it back, and then add machines with the old command line. |

Without the word, `status` names each node and drive that a cold start would wait for in vain.

## Telling a restore by etcd's Raft index

The study found that `etcdctl snapshot restore` took the index from 104 to 4, and proposed to keep the index in the run's key. But that key is written only when a member restarts, so the index in it can be
tiny, and the restored etcd soon passes it. So the key keeps the index *less the revision*. Each revision takes an entry of the log, so that never falls, and a restore lowers it by the whole revision for good.
The test writes 100 deltas after the restore, which is beyond the old index, and the restore still shows. The two numbers cannot be read at one instant, so a lower bound is stored and an upper bound compared.

Such a registry is refused with or without the word, even by `trust-registry`, until `rebuild-registry`. The exception is that most nodes kept running and follow its log, as when etcd is moved by way of a snapshot.
A copy of etcd's folders, or a machine's image, leaves no sign. So the word is still a promise that Cairn cannot check.

## Measured

24 nodes of 12 disks and three members of etcd, on 4 cores of a busy machine, with debug assertions. Under 1,000 gets and about 200 puts a second, all were killed behind the fault layer. One node stayed dead, and so
did a disk of another in its rack. Clients went on throughout.

| Run | Gets succeed after | Listings after | Objects acknowledged, and right afterwards |
|---|--:|--:|--:|
| 1 | 24.0 s | 25.1 s | 5,783 of 5,783 |
| 2 | 22.7 s | 25.9 s | 5,875 of 5,875 |

A quarter of the runs of `cairn-sim cluster` and `swarm` draw the word. Their registry may restart or lose its data but is never restored, and an operator takes the word back and gives it again. In the other runs a fifth of the restores show.

## What it costs

- A false word brings back [the wrong answers of a false `trust-registry`](bugs/a-false-trust-registry.md), and those of [machines that go back with their memory](bugs/machines-turned-back-with-their-memory.md).
- A partition still waits for the dead node if one of its two other members was behind when the power went.
- An etcd that is restored from a snapshot while most nodes are down now needs `rebuild-registry`, even if the snapshot lacked nothing.
- Three more calls to etcd when a run begins, and two fields in each report.
