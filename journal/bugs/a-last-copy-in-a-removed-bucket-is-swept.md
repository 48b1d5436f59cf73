# A disk that was cut off sweeps away the last copy of a put into a removed bucket

Kind: lost data. Status: partly fixed. Found by: the review of commit fa590a3d.

**How it showed.** In simulation, three members that knew nothing of a removal acknowledged a put. Two were then restored or wiped, and the third swept its copy away.

**Cause.** [A sweep revived the bucket](../one-copy-in-a-removed-bucket.md) only if it saw a second copy, or if its own disk had gone back. It believed peers that lacked the object, whatever they had lost.

**Fix.** It also revives the bucket if each of the other two members is lost, is still filling a lost seat, or is still catching up after a roll-back.
That alone left the object on one disk, and a read missed it on 8 seeds of 8. So the two are then marked behind. If the floor has passed the object, they do not copy it, and only an export shows it.

**Where else it was sought.** A member's hand-over leaves such objects to the sweep. A former member already waits for the word of one that has lost nothing.

**Test.** `the_third_keeps_that_put_if_the_other_two_lose_their_copies`, which failed before the fix.

**Cost.** One more read of the registry for each page with objects of a removed bucket. A failed put or a missed delete can bring the bucket back as `NAME-recovered-ID`, if both other disks are lost, or catching up after a loss or a restore, when it is swept.

## What is left

A disk that has filled a lost seat copies nothing of a removed bucket, and afterwards passes for a member that never had the put. `known_issue_the_third_sweeps_that_put_away_if_the_other_two_are_replaced_in_turn`

To go by the partition's last change of seats would undo a removal after one missed delete and one ordinary move. It needs an epoch for each seat in the map, which was not built.

So does a restored disk that has caught up. `known_issue_the_third_sweeps_that_put_away_if_the_other_two_are_restored`

To count each roll-back since the object was born mended that, but [let a plain restart undo a removal](healed-restores-undo-a-removal.md), and was undone.
