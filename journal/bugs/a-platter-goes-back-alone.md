# A platter that goes back alone is not always noticed

Kind: a lost copy. Status: open. Found by: [a second reader](../reading-the-checks-of-the-flash-log.md), by reading, and then staged.

The label on flash may be of the superblock's generation, or one ahead, as after a crash. So a platter that is put back by less than a checkpoint replays the later log, and opens with its whole count of flushes.
Bodies and moved chunks of that time are missing, while the index has them and the digests agree. A get or a scrub finds the damage, and the other members repair it.

The store's random runs roll back flash alone, and both devices together, but never the platter alone. That fault should come first.

| Option | Why it was not built |
|---|---|
| Verify every chunk on the platter that the replayed log names | That is all the bodies since the last checkpoint, so each start after a crash would read up to some gigabytes. |
| Verify only the last | A link names old chunks, which are there, and rot in that one chunk would keep the disk closed. |
| Count the platter's flushes on both devices | Each flush of the platter would cost a seek to the count. |

**Test.** `known_issue_a_platter_that_goes_back_by_less_than_a_checkpoint_is_not_noticed`
