# `disputes` and `settle-disputes` succeed while disks are away

Kind: wrong answer. Status: fixed. Found by: a tester of backups.

## How it showed

With an object's three nodes of five stopped, they said "Disputed: 0" and "Kept: 0", and succeeded. The object was still disputed.

## Cause

They asked only the disks that served, and said nothing of the rest.

## Fix

They still do what they can. Then they name each disk that has partitions, is not lost and could not be asked, and fail.

## Where else it was sought

The count in `status` also has only the disks that answer, but `status` names the others.

## Test

`no_search_for_disputes_succeeds_while_a_disk_is_away` (`cairn/tests/operation/backup.rs`).

## Cost

They fail until the disk is back, or its partitions have moved.
