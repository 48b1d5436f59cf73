# Garbage collection writes a wrong read as the chunk, and resets the good bytes

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

For 15 s every read of a disk with the last copies returned one wrong bit, while clients overwrote other keys. Afterwards 17 of 2,250 untouched objects gave 500 for good.
Also, one unreadable sector made zeros of its whole chunk, up to 16 blocks. A tester of the core showed that on real processes.

## Cause

A scan read a bad chunk four times, and kept the last answer even if all four differed. It judged and repeated whole chunks.

## Fix

`store/src/store/scanned.rs` repeats single blocks, and keeps each that verifies. A block counts as damaged after twelve equal answers in a row, and a chunk with any block still in doubt gives no copy.
Garbage collection then reports its object for repair, and [leaves it where it is](../reads-that-disagree.md).

Recovery already reads until its answers agree. Scrubs and gets only mark an object. A compaction never writes a leaf that it could not verify.
The index had a like mistake, which the new spells found in 13 of 17,466 runs on flaky disks: it threw away a leaf that had verified if a later one in the same read had not. It now keeps it.
By reading, eight wrong reads of one leaf still have the disk declared lost, after which it hands over what it can read.

## Test

The tests of garbage collection in `sim/tests/store/flaky.rs`. The `store` campaign's flaky disks now misread everything for a while in mid-move, and at the end, with the faults lifted, no error is excused.
Without the fix, that fails on fixed seed 88. For the index, `a_leaf_is_not_called_lost_for_wrong_reads_of_its_neighbours`.

## Cost

Nothing on a healthy disk. A damaged block is read 13 times before it moves, where its chunk was read 4 times. While the whole drive misreads, writes that need room wait.

## What is left

A block that gives the same wrong answer twelve times, or fails as often, while the superblock verifies, is taken for rotten even if that would have passed. A copy is not read back after it is written.
