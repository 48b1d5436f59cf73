# A restore never ends if drives were replaced since the backup

Kind: hang or crash. Status: fixed. Found by: a tester of the operator's tools.

## How it showed

The drives of two or three nodes out of three were replaced in the ordinary way, and older images were then put over them. Every get failed, and `accept-survivors` and `replace` were refused.

Two smaller steps of the guide did not end either. `status` listed each further image as a trouble, while the guide said to wait for none. And `replace` refused a disk that had been cut short.

## Cause

The images' disks had been removed from the map, so they could not be [taken back](a-restore-after-blank-drives.md). They stood in the only places where members could be.

Any trouble, even a doubt, turned all warnings into troubles. A wrong size kept a disk closed whatever the operator allowed.

## Fix

The image of a removed disk is taken back, as rolled back past every floor, into the seats of the lost disk at its path, if those are in doubt or have lost two members.
A doubt alone leaves warnings as they are. `replace` treats a disk that is too short as it does a foreign one.

## Test

`a_restore_ends_though_…_since_the_backup` in `sim/tests/cluster/backups.rs`, `a_backup_that_came_in_time_disputes_nothing_if_it_is_left_in_its_node`, and `a_disk_that_was_cut_short_is_formatted_only_by_replace`. Each failed before.

## Cost

A new change to the map, `Reinstate`. The map does not know why a disk was removed, so one that was declared lost can be taken back in this way. The rule is not in `crates/spec`.
