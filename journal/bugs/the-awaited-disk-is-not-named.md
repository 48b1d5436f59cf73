# `status` does not say which lost disk the members are waiting for

Kind: hang or crash. Status: fixed. Found by: not recorded.

## How it showed

By reading, and then in a scene: a lost disk has yet to hand over, its reads all fail, and both members restart. They wait for it, and `status` says only that they have yet to catch up.

## Cause

The round learned which disk it waited for, and dropped the name.

## Fix

`status` names its path and node, and says what ends the wait. It also gives the path and node of an absent disk that is awaited. The wait itself is kept: the failure may pass, and the disk may have the last copy of a write.

## Test

`a_lost_disk_that_holds_up_the_members_and_cannot_be_read_is_named`, in `crates/sim/tests/cluster/unreadable_disks.rs`.

## Cost

None.
