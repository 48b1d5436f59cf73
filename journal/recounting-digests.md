# Recounting the digests

**The problem.** Digests are [saved in checkpoints](passes-over-the-index.md), so one that a bug or a fault in memory has spoilt outlasted restarts. It could cost a listing in every round, hide a difference between replicas, or make a bucket's usage wrong. It was found by reading.

Only the last option was built.

| Option | Why not |
|---|---|
| Check after each opening | That is the pass which saving them removed, and a disk that never restarts is never checked. |
| Throw them away now and then | The disk takes part in no round meanwhile, and forgets which entries are settled. |
| Check when a round finds no cause for a difference | Writes in flight look the same, and a digest that wrongly agrees is never found. |
| **Count them again beside those in use, at the end of each scrub** | Chosen. |

The store shows its index to a second observer, along with the writes behind the walk. At the end both have seen the same index, and are compared under the store's lock.
Wrong digests are replaced and logged, and their partitions count as unsettled. The scrub then compares with the peers, as it did before.

**Cost.** One more pass over the index for each scrub, and a second table meanwhile. It was not timed on a large disk. A wrong digest can still last until a scrub ends. A disk with a lost leaf is not checked.

**Test.** `a_scrub_corrects_saved_digests_and_counts_that_are_wrong_and_no_others` has every disk save the digests of an empty one. The usage is wrong after a restart, and exact after a scrub.
