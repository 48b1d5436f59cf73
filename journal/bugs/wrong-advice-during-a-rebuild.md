# `status` says that no disk is up while healthy disks are handing over

Kind: wrong answer. Status: fixed. Found by: not recorded.

## How it showed

During a rebuild on real processes, `status` said that 21 partitions needed a disk and "none is up; bring back a node or add one". Three disks were up, and eight seconds later the cluster was whole.

## Cause

A disk may not join a partition until it has handed over its former keys of it. The planner counts that as having no disk, and the message named only the other reason.

## Fix

The message names both. It does not say which one applies.

## Test

`an_operator_is_not_told_that_no_disk_is_up_while_one_is_still_handing_over` holds such a hand-over, reads the message, and sees the seat taken once it is let go.

## Cost

None.
