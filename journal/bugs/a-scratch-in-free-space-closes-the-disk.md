# Bad sectors in free space keep a disk from opening after a crash

Kind: unreadable data. Status: fixed. Found by: a tester of the core.

**How it showed.** Eighty sectors that had never been written could not be read, 512 KiB past the end of the log. After a crash the disk did not open, and the objects of which it had the last copy gave 503.

**Cause.** Recovery gave up at the 65th bad sector, wherever that lay. The search for later batches reads up to 32 MiB past the last one.

**Fix.** The search goes on for as long as a superblock can be read. The limit is applied at its end, and only if the log may be incomplete: it stops short of the flush that the node has noted or, with no such note,
a sector was bad where a batch was to be expected. To drop the limit would let a passing fault cut the log for good.

**Where else.** Only replay reads through bad sectors in this way. The superblock and the index have their copies.

**Test.** `a_scratch_in_free_space_costs_nothing` failed before the fix. `a_scratch_over_the_end_of_the_log_does_not_cut_it` keeps the limit.

**Cost.** None on a healthy disk. Each bad sector is tried three times, so a long scratch on a drive that is slow to fail makes for a slow opening.
