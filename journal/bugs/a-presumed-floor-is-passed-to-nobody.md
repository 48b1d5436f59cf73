# A presumed floor counts as passed on though no member has noted it

Kind: wrong answer. Status: partly fixed. Found by: a scene, after other changes had shifted its timing.

**How it showed.** `no_deleted_value_returns_if_the_disks_that_knew_have_no_note_no_seat_and_no_key` served the deleted value on a few of its 24 seeds.

**Cause.** A lost disk passed its presumed floor to the only member that was open. That one had noted that it left the partition, and such a note does not give way to a presumption.
The lost disk was formatted, and the other two members then opened with the value.

**Fix.** A presumed floor is passed on only once every member that is not gone has been appointed. A settled floor is always noted, so one member is still enough for that.

**Test.** That scene.

**Cost.** Such a disk, which a build before 0.1.0 ran last, waits for a silent member until that is given up.

## If all three members have left before

None of them noted the floor, so none disputed a value that a further disk brought later. That was found by reading.
A note can now say both that the disk has left and what floor it presumes. To replace the first by the second would hide the leaving from the next rebuild.
The test is `members_that_have_all_left_keep_a_presumed_floor`. It costs one small note on each such member.

## What is left

0.2.0 cannot read that note, so it is written only from feature level 3. `known_issue_members_that_have_all_left_keep_no_presumed_floor_below_level_3`
