# On a sparse file, a spell of failing reads makes garbage collection destroy good objects

Kind: lost data. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

In simulation: eight reads fail while an extent is collected. The object is moved as zeros, and its extent reset.

## Cause

A failed read counts against its sectors if a control read succeeds. That read was of an extent in line for the log, which may be a hole, and a read of a hole cannot fail.
Recovery had the same flaw: its control was the last read that had succeeded, so it could cut the log.

## Fix

Control reads are of the copies of the superblock, which are always written, and the store checks that it got one.
With buffered I/O the page cache could answer them, so a file drops its cached pages when a read fails.

## Test

`a_spell_of_failing_reads_under_a_sparse_file_destroys_nothing` and `recovery_does_not_take_a_spell_of_failing_reads_under_a_sparse_file_for_the_end_of_the_log`
(`sim/tests/store/file_system.rs`). `a_read_that_fails_drops_the_cached_pages_of_a_buffered_file` (`disk/tests/real.rs`) makes a real file's read fail by cutting the file short.
It checks nothing on a file system that cannot say what is cached (`RWF_NOWAIT`).

## Cost

With buffered I/O, a bad sector empties the file's page cache.

Attacked: only read. Nothing was found.
