# A full disk of tiny objects that is emptied stays full for good

Kind: does not heal. Status: fixed. Found by: the review of commit 13063706, in a stress test.

**How it showed.** Disks of 256 MiB were filled with empty objects under keys of 1,024 bytes, and emptied. Five of 18 ended 8 to 18% full, with 2 free extents and 640 to 960 runs.
They took no write, and so did not open after a restart. Once that took two disks of three.

**Cause.** Four steps.

1. Dropping a tombstone adds its key to a new run, but lowers the size of the index at once.
2. The reserve was capped by that size. So a running compaction lost the room that it had been promised, though its input had not shrunk, and was abandoned.
3. That barred every compaction until more was free than this one had had, even a smaller one.
4. At 32 runs writers stall. The last resort let them through one at a time, each with a checkpoint and a run of its own. Each tiny run kept the old manifests beside it from being freed.

**Fix.** The reserve is never less than what was promised, and the bar falls by as much as the compaction has shrunk.
And before the last resort, the store compacts as many of the newest runs as fit, if that frees more extents than it takes (`pack_newest_runs`). That undoes step 4, whatever has led to it, and so frees a disk that is stuck already.
If one extent is free, it shares that with the next manifest.

**Not taken.** Denying the last resort to the dropping of tombstones. Each drop makes the due compaction smaller, so it may be the only way out. Nor would it free a stuck disk.

**Test.** `sim/tests/store/emptying.rs`. The first test left the simulated disk stuck before the fix, with 835 runs, and the others open an image of that disk.
Disks of 128 MiB and of the simulator's tiny geometry abandoned the compaction too, but ended before 32 runs. That is why random runs never met it.

**Cost.** Nothing outside a stall. The image is 1.2 MB.
