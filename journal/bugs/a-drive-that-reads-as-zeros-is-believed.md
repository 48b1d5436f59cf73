# Gets, scrubs and recovery believe a drive that reads as zeros for a while

Kind: lost data. Status: fixed. Found by: a reading of the fix for garbage collection; the cut log, by the test of this fix.

## How it showed

In simulation, four reads of zeros had a get or a scrub mark a sound object as damaged. Twelve had a leaf of the index, and so the disk, taken for lost.
A spell during recovery had the disk called damaged or foreign, or **cut its log**, which dropped acknowledged writes from that disk.

## Cause

Only a read that failed was followed by a control read. And a drive that reopened as blank was recorded as lost, and formatted at once where the settings allow that.

## Fix

A wrong read is followed by a control read too, and the store stops if the drive shows no superblock. A control read comes *between* the bad reads: one that only follows them passes if the spell ends just then.

A drive that turns blank while its node has it open counts as failing. It is given up and tried again. After ten minutes it counts as blank, but is formatted unasked only if no partition may need it. That was `rebuild_after` at first, which may be set to never.
[A trial write has since replaced that timer](../formatting-a-drive.md).

To wait out the spell, as garbage collection does, was not built. It needs three more kinds of waiting, and the disk would go on acknowledging writes that it may not keep.

## Where else it was sought

Every reader of the device in `store`. A scrub of the index only has it rewritten. The cache on flash treats a wrong read as a miss.

A node that *starts* in a spell cannot tell its drive from a new one, as both give the same bytes. It records the disk as lost, and by default erases nothing. A restart after the spell has it handed over or taken back.

## Test

Four in `sim/tests/store/flaky.rs` begin and end a spell at each step of a get, a scrub, a look-up and recovery. They failed before the fix, as did `a_spell_of_zeros_has_no_disk_taken_for_lost_or_formatted`.

## Cost

Nothing on a healthy request. A rotten block costs a get two more reads of 4 KiB. Recovery after a crash makes one for each place where a batch was expected and not found.

A disk that has stopped must catch up as after a crash. If all four superblocks of a running disk are really overwritten, a bad read now stops it before a checkpoint can write them again, and it is rebuilt.
