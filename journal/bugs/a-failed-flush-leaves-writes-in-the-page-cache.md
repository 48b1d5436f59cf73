# With buffered I/O, what a failed flush left in the page cache is acknowledged later

Kind: lost data. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

In simulation: a flush fails, and the node opens the disk again. The commit is sent again and acknowledged, and after a power cut the object is damaged.

## Cause

After a failed flush Linux marks the pages clean. Recovery replayed the batch from the cache, and no later flush wrote it.

## Fix

Before its first checkpoint, recovery writes again the batches that neither a later batch nor the node's note shows to have been flushed. None of those has been acknowledged.
It also always writes the superblock area that was written last. Whatever else a store writes is pointed at only after a flush that succeeded.
This works for a drive's own cache too, which dropping the file's pages would not.

## Test

`what_a_failed_flush_left_only_in_the_page_cache_is_not_acknowledged_later` (`sim/tests/store/file_system.rs`). The superblock's case is only reasoned.

## Cost

One more write and flush at each opening, and after a crash one for each such batch.

Attacked: only read. Nothing was found.
