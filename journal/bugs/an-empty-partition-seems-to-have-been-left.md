# A rebuild puts empty partitions in doubt, though no disk has lost anything

Kind: hang or crash. Status: partly fixed. Found by: a test on real processes.

## How it showed

`one_rebuild_from_the_disks_is_enough_just_after_other_rebuilds` failed now and then, and in 3 runs of 4 on a busy machine: "in 256 partitions two disks lost their writes".
Five of the six disks had logged that they had left all their partitions.

## Cause

It came with [the fix for members that left after the backup](members-that-left-after-the-backup.md). A disk with no note on a partition that has a floor, no key of it, and a higher stamp than
the rebuilt map's, is taken to have left it under an earlier release. But a floor was noted only by the next garbage collection, up to five minutes later. Until then every true member of an empty partition
looked the same, and so did a disk that had just joined one.

In the test the first two rebuilds raised the floors. It failed whenever the disks recorded a round after they had saved their copies of the map.

## Fix

Before a disk records a round in a partition that has a floor, or may get one by that round, it notes that it keeps the partition, unless it has a note already. Only such a round makes it a settled member.
The note makes it no witness, and is replaced when it leaves. The checks for a disk that was rolled back, or has left, are as they were.

## Test

`members_of_an_empty_partition_are_not_taken_to_have_left_it` and `nor_are_those_that_have_only_just_joined_it`. Each failed on 24 seeds of 24. The test on real processes is unchanged.

## Cost

A third kind of note, written once for each partition of a disk. A round that writes any waits for one more flush. Nothing was timed.

## Just after an upgrade

A disk that was settled under an earlier release had no note until its first round. It now [notes its floors](accepting-after-a-forgotten-floor.md#the-notes-came-too-late) before it first opens, so no check had to be relaxed.
`a_rebuild_just_after_an_upgrade_puts_no_empty_partition_in_doubt` failed before.

## What is left

A copy from before the upgrade puts every partition in doubt: `known_issue_a_rebuild_from_a_map_that_an_earlier_release_saved_needs_an_acceptance`.

That cannot go without a wrong answer. In that scene the members have no notes, and have written since the copy was saved. So have members that an earlier release stopped halfway through leaving, while the disks that took their seats are unknown and away
(`nor_if_the_rebuilt_map_has_never_heard_of_those`). Nothing in reach tells the two apart, and in the second a missing key is no delete.
A disk that has flushed nothing since its folder was saved could be spared. That was not built: each attempt to open a disk may flush it, and a mistake would erase data.

Otherwise no acceptance is needed. See `a_rebuild_with_nothing_lost_needs_no_acceptance` and the scenes after it.
