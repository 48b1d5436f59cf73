# A presumed floor counts as passed on though no member has noted it

Kind: wrong answer. Status: partly fixed. Found by: a scene, after other changes had shifted its timing.

**How it showed.** `no_deleted_value_returns_if_the_disks_that_knew_have_no_note_no_seat_and_no_key` served the deleted value on a few of its 24 seeds.

**Cause.** A lost disk passed its presumed floor to the only member that was open. That one had noted that it left the partition, and such a note does not give way to a presumption.
The lost disk was formatted, and the other two members then opened with the value.

**Fix.** A presumed floor is passed on only once every member that is not gone has been appointed. A settled floor is always noted, so one member is still enough for that.

**Test.** That scene.

**Cost.** Such a disk, which a build before 0.1.0 ran last, waits for a silent member until that is given up.

## What is left

If all three members have left before, they dispute what they have, but none would dispute a value that a further disk brings later. That was found by reading, and has no test.
