# A dead drive in an idle cluster passes for a good copy

Kind: wrong answer. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

For five minutes after every request to a drive began to fail, the cluster was "whole", and another node was "safe to stop". With that stopped, 20 of 20 puts failed.

## Cause

The watchdog read idle drives, but only timed the read, and dropped its result.

## Fix

If that read fails, sixteen places all over the drive are read. If all fail, the disk is reported unfit, as one that hangs is, until a probe succeeds.
A node that is asked for its report first probes each drive that has not been read for 200 ms. Without that, the words would still be wrong for up to 8 s.

To fail the store would start the rebuild sooner. That was not built: a passing fault of reads would then close a disk that nobody had asked for anything.

A drive that hangs, or takes over a quarter of a second to fail a read, still passes until the watchdog's next check ends, 14 s at most by default. A slow drive looks the same until then.

## Where else it was sought

"Whole" and "safe to stop" each had a list of a disk's faults, and now share one (`upkeep/fitness.rs`). `cairn_troubles` went by the map alone, and so missed damage and unfit drives.
It now counts by the same function as `status`, over the map and the node's own report. `cairn_disk_up` and a disk's state also called an unfit drive up.

## Test

`a_drive_that_dies_in_an_idle_cluster_counts_as_no_copy_until_it_works_again` (`cairn/tests/operation/true_words.rs`), which fails on fa590a3d, and the scene
`a_drive_that_dies_while_nobody_uses_it_or_asks_about_it_is_rebuilt`.

## Cost

Each look at the cluster's health reads one sector of each idle drive, at most five times a second, and waits up to half a second for it. Each read of a disk also reads the clock.

## A second look

The probe first read only the four copies of the superblock. On `cluster` seed 504350881881657 of commit 747fa625 those sectors were bad, and a drive that otherwise served stayed unfit for ever.
`a_drive_is_not_condemned_for_bad_sectors_in_its_superblocks_alone` has that.
