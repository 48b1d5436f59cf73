# A lost disk with a removed bucket's tombstone and its restored members wait for each other

Kind: hang or crash. Status: fixed. Found by: the simulator's random runs.

## How it showed

Five of 14,404 random runs with many restores were stuck for good. Two members had been rolled back and never caught up, or a roll call never ended, and a lost disk said again and again that it could not hand over a key.

## Cause

The [fix for removed buckets](a-restore-erases-removed-buckets.md) had a disk keep their keys until a member that has not lost its writes had answered. There may be no such member. An object then revives its bucket, but a tombstone does not,
and no member takes a key of a removed bucket. So the hand-over never ended, and the members' round waits for it.

## Fix

Only an object of a removed bucket is kept. Its tombstones, parts and records go at once, as they did before that fix. They protect nothing, since a bucket that comes back is in doubt for good.

## Test

`a_lost_disk_with_a_removed_buckets_tombstone_does_not_hold_up_two_members_that_went_back` was stuck before. The five runs pass, and so did 9,902 more of their kind.

## Cost

None.

Attacked: in 75 staged variants of 24 seeds each, the members always caught up. They varied what the absent disk held of the bucket, how far the members went back, and whether it was declared lost or replaced.
Ten of them revive the bucket with its object, as intended. The simulator's last step does not empty such a bucket, so those runs end before its check for leaks.
