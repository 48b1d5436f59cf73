# A rebuild puts empty partitions in doubt, though no disk has lost anything

Kind: hang or crash. Status: partly fixed.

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

## What is left

A disk that was settled under an earlier release still has no note until its first round or garbage collection. If the disks open again before that, and the copy of the map misses it, a rebuild puts their empty partitions in doubt.
`known_issue_a_rebuild_just_after_an_upgrade_puts_an_empty_partition_in_doubt` shows it. A disk that the copy has seen open under this release could be spared the search for keys. That was not built, as a mistake there erases data.

A copy from before the upgrade puts every partition in doubt, [by design](members-that-left-after-the-backup.md#cost): `known_issue_a_rebuild_from_a_map_that_an_earlier_release_saved_needs_an_acceptance`.

Otherwise no acceptance is needed. See `a_rebuild_with_nothing_lost_needs_no_acceptance` and the scenes after it.
