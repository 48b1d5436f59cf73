# Garbage collection believes a drive that reads as zeros for a while

Kind: lost data. Status: fixed. Found by: a tester of garbage collection.

## How it showed

For about 10 s every read of a drive gave zeros, while clients overwrote other keys. Afterwards 20 untouched objects were damaged on it.

## Cause

Twelve equal wrong answers counted as rot. Only a read that failed was followed by a control read.

## Fix

Garbage collection follows each wrong read of a block with [a control read](../reads-that-disagree.md) of a whole superblock, whose checksum must hold. If none does, it moves and marks nothing, and tries again after a tick.

[The other readers](a-drive-that-reads-as-zeros-is-believed.md) had the same mistake.

## Test

`gc_waits_out_a_spell_in_which_the_whole_drive_reads_as_zeros`, in `sim/tests/store/flaky.rs`.

## Cost

Nothing on a healthy disk. A rotten block costs twelve more reads of 4 KiB before it moves.
