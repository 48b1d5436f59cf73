# The oracle takes a note for the record of a roll-back, though the disk matches it

Kind: checks. Status: fixed. Found by: a fresh seed.

## How it showed

`cluster --seed 533591213465722`: "disk 2 has no mark, and lacks" a tombstone. Disks 2, 3 and 5 had flushed it, and every machine was then restored to a backup from before it.
The nodes of disks 3 and 5 had reported later flushes, and both disks were found out. Disk 2 was not.

## Cause

The first limit of the promises applied: every copy was lost, and the last of them silently. Disk 2 had the tombstone at flush 12. The highest count in its folder or the registry was 10, and the restored disk opened at 10.
To Cairn it was a disk that had lost only its power.

But the last batch in the backup had just rotted. An autopsy has no notes, so it cut that batch off as torn, and counted 9. The oracle compared 9 with 10, and took the roll-back to be on record.
A node hands its note to the store, which then keeps the batch.

The wiped drives and the registry's restart were wrong guesses at the cause.

## Fix

In `lost_silently`, a note is no record of the loss if both of these hold:

- It is lower than the count at which the drive first had the write. Rot in the write's own noted batch is therefore still no excuse.
- A store that is given the note opens the drive with exactly that count.

Cairn is unchanged. The oracle's other uses of autopsies were not searched for the same mistake.

## Test

`so_may_one_that_is_undone_by_backups_whose_last_batch_has_rotted`, and the seed.

## Cost

None to Cairn. The oracle takes at most one more autopsy for each state of a drive and each such note.
