# After one start on blank drives, a restore never ends

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

All nodes started once on blank drives, and the backup's images were then put back. Every get failed, and no command helped.

## Cause

The disks were lost for ever. Each was kept until members had its keys, and stood in the only place where a member could be.

## Fix

A disk that its node had found blank or damaged is taken back, as rolled back past every floor, if it is sound and can fill a lost seat of a partition that it held, and that is in doubt or has lost two members. Any doubt stays, so nothing is concluded from it. A disk that an operator declared lost is never taken back. The rule is not in `crates/spec`.

## Test

The three tests `a_restore_ends_though_…` in `sim/tests/cluster/backups.rs`. All were stuck before. A random run then showed that the first form of the fix left a disk which was being formatted at that path in the map for ever. `a_disk_that_was_being_formatted_where_the_backup_is_put_is_not_waited_for` stages that run.

## Cost

A new change to the map, `Readmit`, and one pass over the disk's index before it.

Attacked: two faults were staged and mended, and each test failed before.

- Two of three nodes started once on blank drives. The third had every write, so there was no doubt and nobody was taken back. Nor could the two disks [hand over to one member](erasing-on-one-members-word.md), so nothing healed. `three_nodes_heal_when_two_have_started_once_on_blank_drives`.
- After a `Reseat` that had left a lost disk in its seat, `Readmit` could make two members of one node. It is now refused then. `a_lost_disk_is_not_taken_back_beside_a_member_of_its_own_node`.

`Readmit` beside floors, horizons and writes in flight was only read, and nothing was found. An `accept-survivors` that comes before the members' rounds have ended succeeds, and the doubt is cast again. That was seen and left, as it gives only errors until the command is repeated.

Attacked again: only read. `Readmit` with no doubt was held against conditional writes, moves to the same node and deleted values. Nothing was found.
