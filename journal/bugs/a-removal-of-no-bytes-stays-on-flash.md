# A removal of no bytes stays on flash

Found by `store` seed 387925532167833 at a88c6306, in a run of CI. **Fixed.**

**Cause.** An idle disk takes its records from flash to the platter if its memtable has any bytes. The removal of the empty key has none, so it stayed on flash, and was undone when that was lost a minute later.
A cluster has no empty key, so only the store's own promise was broken.

**Fix.** The disk asks whether the memtable has any entry.

**Test.** `the_removal_of_the_empty_key_leaves_flash_within_a_minute`.
