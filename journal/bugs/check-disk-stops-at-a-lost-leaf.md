# With one leaf of the index lost, `check-disk --export` saves nothing

Kind: lost data. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

One leaf rotted in both its copies, and the export saved 0 of 2,000 objects. The command also refused an image on a read-only file system.

## Cause

It ended at the first error of its scan. And it opened the disk for writing, though its writes stay in memory.

## Fix

It scans past lost leaves, leaves out the older values that those may have replaced, reports the loss, and exits with 1. It opens the disk for reading only.

## Test

`the_objects_beyond_a_lost_leaf_are_exported_and_the_loss_is_reported` and `a_file_that_cannot_be_opened_for_writing_is_read` (`cairn/tests/operation/check_disk.rs`).

## Cost

None.

Attacked: only read. Nothing was found.
