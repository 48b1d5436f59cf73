# One copy stays readable

## The problem

P1 says that a put stays readable while one disk that flushed it survives. But a read needed two members. An earlier study found that with 2 of 12 nodes away, 6% of gets and every listing failed.

A member with no mark has every write that was acknowledged or read. Two things keep it from simply answering. It may have been marked without hearing of it, which a read of the registry afterwards settles.
And what it holds may be a failed write, which the other two would undo. So it must know which of its versions are *committed*.

## How a member knows that

| Option | Why, or why not |
|---|---|
| Only the coordinator's table of what it has acknowledged | Kept, as it is free and has no delay. But no other node has it, and a restart loses it. |
| The floor, with every partition sealed, as the study proposed | Not built. A floor rises only with all three members, so with one node dead for a week, the loss of a second would cost that week's writes. And every node applies each partition's seal: the study puts that at 35 MB/s out of etcd for 1,000 nodes. |
| A third round trip in each put | Not built. It slows every put, and the flag would have to be stored. |
| The survivor marks the other two, and so commits its own version | Not built. A node that is cut off would take the votes of a healthy majority, and show a value that has one copy. |
| **Each disk asks its peers** | Built. It needs no registry, writes to no disk, and works with one member away, as that one is marked. |

The table of digests already sees each change of the index. It now also keeps the keys that are *unsettled*, in 16 MiB at most. A pass sends them to the peers, and applies the test that a get applies: a quorum has the version,
and each other seat has it or is marked, all in one epoch. Passes are spaced so that a disk makes about four calls a second, whatever the cluster's size. By arithmetic that is every second with four peers, and every 50 s with 200.

A disk that opens knows nothing of its old entries. It compares the digests of their slices with its peers'. Slices that still differ after four tries are replaced by their keys, in one pass over the index.
That needs the peers, so the result is also saved in `state_dir`, with a digest of each partition. A record counts only for the very contents that it was made of, so an old record or an old disk does no harm.

## The registry must be vouched for

The study's design lacked this rule. C is cut off and marked, the registry is restored to before the mark, and C then reaches only the registry. A quorum always has a member that knows of the mark. C does not.
So a lone read also checks that the registry's run goes on and has been vouched for. In etcd that means reading most members' `/metrics`, so such reads share checks, 500 a second at most in the whole cluster.

## What catches each rule

| Left out | The model | A scene |
|---|---|---|
| `LoneMembersAreUnmarked` | after 1,038 states | yes |
| `LoneReadsAskTheRegistry` | 49,131 | yes |
| `LoneVersionsAreCommitted` | 72 | yes |
| `SettlingNeedsEverySeat` | 757 | no |
| `SettlingInOneEpoch` | 982,724, so the tests have it as a story | no |
| `LoneReadsNeedAVouchedRegistry` | has no restores | yes |

Every search now also checks, in each state, that a member which may answer alone is not stale. Every random run ends by cutting one node off from two others, and demands each settled key and the listing.

## What failed

- That demand failed in 3 of the first 811 runs, on listings. A confirmation that a late page had made needless was left unpolled. Its call to the node itself held the lock on the node's report.
- In one more, a sweep marked the survivor as behind during the cut. The error was right, and the oracle now excuses just that.
- One swarm in 178 ran out of time. A get turned to one member only after a spell with no event, and each hedge and each new epoch began that anew. It now counts from the start of the request.
- The first check of the run waited for every member of etcd, which by reading is 3 s if one hangs. It now stops at a majority.

## On real processes

Twelve nodes and three members of etcd shared one busy machine, with 3,000 keys in 30 folders, no delete, and the default `seal_every`. One node was killed and restarted, and 10 s later two others were killed for good.
All gets, 1,000 heads, 1,000 absent keys and all listings were right at the first try. That held through the restarted node, through one that was stopped and started afterwards,
after the two had been given up, and with a member of etcd paused.

## What it costs

- Each write is entered in three tables, and looked up six more times, in batches. That was not timed.
- A lone read takes one more call, and four or five calls to etcd. A node that has many waits up to 2 ms for each node of the cluster, or a tenth of that with `--never-restored`.
- **One more way to a stale read.** If etcd is restored *with its memory*, its run goes on. One replica that had been cut off now suffices, where it took two.
- Likewise, one machine that is restored with its memory to after its last report can now give a stale read, if the other two are away. That is the third limit in the promises. [A later check](attacking-lone-reads.md) narrowed the first, and added a setting that closes both.
- A failed write stays unsettled until a get, a round or a scrub spreads it. If its disk is left alone first, that key and its listings fail.
