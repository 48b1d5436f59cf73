# A disk that was cut off sweeps away the last copy of a put into a removed bucket

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** In simulation, three members that knew nothing of a removal acknowledged a put. Two were then restored or wiped, and the third swept its copy away.

**Cause.** [A sweep revived the bucket](../one-copy-in-a-removed-bucket.md) only if it saw a second copy, or if its own disk had gone back. It believed peers that lacked the object, whatever they had lost.

**Fix.** It also revives the bucket if each of the other two members is lost, is still filling a lost seat, or is still catching up after a roll-back.
That alone left the object on one disk, and a read missed it on 8 seeds of 8. So the two are then marked behind. If the floor has passed the object, they do not copy it, and only an export shows it.

**Where else it was sought.** A member's hand-over leaves such objects to the sweep. A former member already waits for the word of one that has lost nothing.

**Test.** `the_third_keeps_that_put_if_the_other_two_lose_their_copies`, which failed before the fix.

**Cost.** One more read of the registry for each page with objects of a removed bucket. A failed put or a missed delete can bring the bucket back as `NAME-recovered-ID`, if both other disks are lost, or catching up after a loss or a restore, when it is swept.

## Once the two had caught up

A round copies nothing of a removed bucket. So a disk that had filled a lost seat, or caught up after a restore, passed for a member that never had the put, and the third swept it away after all.

To count each roll-back since the object was born [let a plain restart undo a removal](healed-restores-undo-a-removal.md), and was undone. It was a wrong guess that the map needs an epoch for each seat or removal.
The round of such a disk sees the object at its source, and now judges it by the sweep's two rules before it may finish (`upkeep/anti_entropy/removed.rs`). So do the rounds of disks that join in a move.

The tests are `the_third_keeps_that_put_if_the_other_two_go_back_at_once`, `…_are_replaced_in_turn` and `…_are_restored_in_turn`, which were expected failures.

It costs such a round one look-up, or two in a move, for each object of a removed bucket that its source has yet to sweep. It fails, and is made again, while a member that is not given up does not answer. That was not timed.
A new disk may never have heard the bucket's name, and then calls it `bucket-recovered-ID`.

## What is left

A member that is given up is not waited for. If it has the second copy, and the other has lost its own, the third sweeps the put away once both seats are filled. This was found by reading.
`known_issue_the_third_sweeps_that_put_if_one_loses_its_copy_and_the_other_is_given_up` shows it.
To revive the bucket then would undo a removal after one missed delete and one absence.

## How it was closed

No disk [revives a bucket, or erases its objects, unasked](../keeping-removed-buckets.md) any more. That replaces the fixes above, and leaves nothing of this bug. The test is `the_third_keeps_that_put_if_one_loses_its_copy_and_the_other_is_given_up`.
