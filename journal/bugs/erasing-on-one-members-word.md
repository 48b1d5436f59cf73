# A former member erases its copy on the word of a single member

Kind: lost data. Status: fixed. Found by: the simulator's random runs.

## How it showed

In random runs, which the simulator excused, and then in a scene. A disk has left a partition, and two members are dead. It erases its copy since the third has one. The third dies, and the object is gone.

## Cause

A hand-over needed two members only while two were left. Below the floor it needed one, if that had a newer version. And only one member read its copy.

## Fix

A former member or a lost disk erases nothing until two members have the key, and both have read it. Below the floor, a newer version that one member has is first copied to a second.

That alone would hang three nodes with one wiped disk and one that is lost but readable: the lost one waits for a second member, and `Reseat` waited for two free disks. So `Reseat` may now leave one lost member in its seat.

## Test

In `remains.rs`: `a_former_member_does_not_erase_its_copy_on_the_word_of_a_single_member` and the three tests after it. The simulator's check of erasures now demands two members in every run. The model still lets a disk forget on one member's word, so it allows more than the code does and cannot miss this rule.

## Cost

Each moved object is read twice where it was read once. Not timed. Where one member is left and every other disk still holds old keys of the partition, nothing heals until a disk is added, and the node says so.
So two of three disks that are declared lost can no longer both be formatted in place. What `Reseat` accepts has grown.

A member that was rolled back past the floor, and finds a newer object on only one other, copies that in place of its old value. It still drops the value if it has no room for the copy.

Attacked: staged a rolled-back member that dropped its old value for a newer one on a single disk, which then died, and the key was gone. Mended, with `a_restored_member_does_not_erase_an_old_value_for_a_newer_one_that_a_single_member_has`, which failed before.
The wait for two members also [hung a cluster of three](a-restore-after-blank-drives.md), which is mended too. The partial `Reseat` was read, and staged only beside `Readmit`.

Attacked again: only read. The copy of a newer object was held against failed puts, a floor that rises, rot at its source and a disk that leaves meanwhile. Nothing was found.
