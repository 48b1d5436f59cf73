# One bad sector whose reads fail slowly stops a well-filled disk's writes

Kind: errors. Status: open. Found by: a tester of the core.

## How it showed

Each read of one sector failed after 7 s, as with a drive's own error recovery. Garbage collection read it 13 times in a row, and collected nothing else for 90 s.
The disks had 96 MiB and another node was away, so every put got 503 meanwhile, in 2 runs of 2. With instant failures there was no error. Larger disks have more room to spare.
Recovery after a crash read such a sector 31 times.

## Cause

Collection destroys the original, so it calls a block damaged only after twelve equal answers (`EQUAL_ANSWERS` in the store's `scanned.rs`). It empties one extent at a time, and cannot pass a block that is in doubt.

## Fix

None yet. These were weighed, and none was built.

- Fewer reads would let a passing fault destroy a block that may be the last copy. That trades an error for a loss.
- Counting only slow failures for more has the same flaw, since a drive that is being reset fails slowly too.
- The one to try: put the extent aside after a few reads, keep its streak of answers, and collect others in between. The streak must then outlive the scan, and a full disk may have no other extent to collect.

## Test

`known_issue_gc_reads_a_bad_sector_many_times_in_a_row` counts the failed reads, 25 in its layout, and is expected to fail. Recovery has no such test.

## Cost

None.

**An attempt that was undone** (commits 744f3389 and 370fabdf). Collection read the sector four times, asked for a repair, and took other extents first. On real processes that held, with a sector that took 7 s to fail.
But one `store` seed in about 250,000, 302721535919923, then hung with four writes waiting and free extents at their minimum. It passes without the change. The cause was not traced; a victim that is left half moved uses up free extents, which is the likeliest.
