# Short ranged gets make the memory cache take many times `cache_size`

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

After gets of 4 KiB from many objects, on hard disks or with a flash cache, a node with a cache of 32 MiB had grown by 300 to 430 MiB.

## Cause

An entry was charged for its blocks. Those were slices of a whole record on flash, or of a read through a gap on a hard disk, and kept all of that alive. Only a lone short block was copied.

## Fix

The one function that makes an entry copies every block. A slice does not know how long its buffer is, so to copy only some would have left each caller to say so, and two had been wrong.
Keys and metadata were copied already.

## Test

`an_entry_does_not_keep_alive_the_buffer_that_its_blocks_were_read_into`

## Cost

One copy of each window that is admitted, up to 1 MiB, under the lock of its shard. Hits, and windows that are refused, cost nothing more. A short block's checksum is no longer computed a second time.
