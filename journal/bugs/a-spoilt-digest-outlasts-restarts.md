# A digest that is spoilt in memory outlasts restarts

Kind: wrong answer. Status: fixed. Found by: a tester of saved digests, by reading.

**How it showed.** In a scene whose disks save wrong digests, a bucket's usage stays wrong after a restart. Such a digest can also hide a difference between replicas.

**Cause.** Digests are kept in checkpoints, and were never counted again.

**Fix, test and cost.** [Each scrub recounts them](../recounting-digests.md).
