# A node on a starved machine serves almost nothing in a flood

Kind: errors. Status: open. Found by: the independent check of the promises.

**How it showed.** 6,000 clients asked one of three nodes for four times what it can serve, with objects of 64 KiB. No answer was wrong, and the cluster was whole afterwards.
These are requests served a second, of what the node served before the flood. The builds are from before and after [large puts were counted from their start](puts-starve-on-a-node-short-of-processors.md) and [commits got longer to end](shedding-lapses-between-batches.md).

| Machine | Before | After |
|---|--:|--:|
| Two to three times as much work as processors, side by side | 677 of 1,076 | 710 of 1,070 |
| Over four times as much | not run | 56 of 645 |
| Both clusters and all their clients on one shared core | 20 of 471 | 2 of 402 |

Each is one run, and the two builds had different profiles. So one tree was built with and without those two changes, and both clusters were run on one core, three times.
With the changes, 58, 7 and 21 requests were served in 17 s, and without them 19, 4 and 15. They did not make it worse.

**Cause.** The queue of reads is judged only by those that succeed, as the others may merely lack a quorum. Once nearly all time out, it stops shedding, with thousands waiting. The attempt below shows that this is not the only cause.

**What was tried.** A read that had failed after a long wait was counted toward an overload. Three runs, each beside the unchanged build, over 17 s:

| | Served | `ServiceUnavailable` |
|---|--:|--:|
| Unchanged | 368, 9, 16 | 1,257, 5,452, 9,821 |
| Failed reads count | 73, 6, 191 | 166, 139, 85 |

The node then said `SlowDown`, but served no more. Its clients sent two to three times as much, on the same core, which may be why.
The change was left out, as reads that wait for a lost quorum would also count, and could keep out those of healthy partitions. Next, give the clients a core of their own, and count a failed read only if its members answer late.

**Test.** `known_issue_a_starved_node_lets_in_a_flood_of_reads_that_all_time_out` shows the lapse on the real queue, with a model of the members. Its control is `a_flood_of_four_times_capacity_wastes_little`.
