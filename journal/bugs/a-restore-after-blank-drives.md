# After one start on blank drives, a restore never ends

Kind: hang or crash. Status: fixed.

## How it showed

All nodes started once on blank drives, and the backup's images were then put back. Every get failed, and no command helped.

## Cause

The disks were lost for ever. Each was kept until members had its keys, and stood in the only place where a member could be.

## Fix

A disk that its node had found blank or damaged is taken back, as rolled back past every floor, if it is sound and can fill a lost seat of a partition that it held and that is in doubt. The doubt stays, so nothing is concluded from it. A disk that an operator declared lost is never taken back. The rule is not in `crates/spec`.

## Test

The three tests `a_restore_ends_though_…` in `sim/tests/cluster/backups.rs`. All were stuck before. A random run then showed that the first form of the fix left a disk which was being formatted at that path in the map for ever. `a_disk_that_was_being_formatted_where_the_backup_is_put_is_not_waited_for` stages that run.

## Cost

A new change to the map, `Readmit`, and one pass over the disk's index before it.
