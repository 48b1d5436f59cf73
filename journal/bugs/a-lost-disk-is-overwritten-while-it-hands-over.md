# The members wait for ever for a lost disk that was overwritten before it had handed over

Kind: healing. Status: fixed. Found by: a random run of `forks` with [Object Lock](../object-lock.md), seed 342774424940039.

**How it showed.** After `rebuild-registry`, one node never answered the roll call, and its partition gave errors. No answer was wrong.

**Cause.** Its disk had failed with an unreadable index, so the node noted that it had yet to hand over. The drive then ceased to look like a Cairn disk.
The note was cleared only for a drive that was *damaged*. So the members waited for the hand-over, and the drive was not formatted until they had caught up.

**Fix.** The note is cleared for every drive that may be formatted and cannot be read, as a restart of the node would clear it. The drive is still kept until the members have caught up.

**Test.** `the_members_do_not_wait_for_a_lost_disk_that_is_overwritten_while_it_hands_over` was stuck on all 24 seeds without the fix. The random seed passes with it too.

**Without leave to format**, the drive is examined afresh when a member asks, which clears the note. See `members_that_have_crashed_do_not_wait_for_a_failed_drive_that_holds_no_disk_any_more`.
