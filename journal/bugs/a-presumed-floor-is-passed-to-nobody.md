# A presumed floor counts as passed on though no member has noted it

Kind: wrong answer. Status: fixed. Found by: a scene, after other changes had shifted its timing.

**How it showed.** `no_deleted_value_returns_if_the_disks_that_knew_have_no_note_no_seat_and_no_key` served the deleted value on a few of its 24 seeds.

**Cause.** A lost disk passed its presumed floor to the only member that was open. That one had noted that it left the partition, and such a note does not give way to a presumption.
The lost disk was formatted, and the other two members then opened with the value.

**The first fix.** A presumed floor is passed on only once every member that is not gone has been appointed. A settled floor is always noted, so one member is still enough for that.

**Test.** That scene.

**Cost.** Such a disk, which a build before 0.1.0 ran last, waits for a silent member until that is given up.

## If all three members have left before

None of them noted the floor, so none disputed a value that a further disk brought later. That was found by reading.
A note can now say both that the disk has left and what floor it presumes. To replace the first by the second would hide the leaving from the next rebuild.
The test is `members_that_have_all_left_keep_a_presumed_floor`. It costs one small note on each such member.

## Below level 3

0.2.0 cannot read that note, so it was written only from feature level 3, and below that the value still returned.
Now a disk that would presume a floor, or pass one on, stays closed below level 3, and says to run `raise-level`. Every member then notes such a floor, so the wait for all of them is gone.
The test is `below_level_3_a_disk_that_would_presume_a_floor_waits_until_the_level_is_raised`, which was an expected failure.

To refuse every presumption was weighed. Such a backup could then only be exported, and the code that passes on floors which 0.2.0 has already presumed would have to stay. A presumed floor gives only errors, so it was kept.
