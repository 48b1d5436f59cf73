# A platter that goes back alone is not always noticed

Kind: a lost copy. Status: open. Found by: [a second reader](../reading-the-checks-of-the-flash-log.md), by reading. It has no test yet.

The label on flash may be of the superblock's generation, or one ahead, as after a crash. So a platter that is put back by less than a checkpoint replays the later log, and opens with its whole count of flushes.
Bodies and moved chunks of that time are missing, while the index has them and the digests agree. A get or a scrub finds the damage, and the other members repair it.

The store's random runs roll back flash alone, and both devices together, but never the platter alone. That fault should come first.
