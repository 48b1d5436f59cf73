# Restoring a backup erases the buckets that were removed since

Kind: lost data. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

A bucket was emptied and removed by mistake, and all disks were restored. Within seconds they had dropped its objects.

## Cause

The sweep and the hand-over dropped every key of a removed bucket, whatever had become of the disk.

## Fix

A disk keeps such keys while it is rolled back, or their partition is in doubt or bound to be. An object in such a partition revives its bucket, as `NAME-recovered-ID`, private and in doubt. That happens before survivors are accepted. If a member remembers more, the keys are swept as before.

A restored disk that has *left* the partition since keeps its copy of an object until two members have answered, one of which has not lost its writes.

## Test

`a_bucket_that_was_removed_since_the_backup_comes_back_under_another_name` failed before. `it_stays_removed_if_a_member_was_not_restored` is its control.

## Cost

A new change to the map, `ReviveBucket`. A removed bucket also comes back in this way, with no restore, if the only survivor of a partition had missed its deletes.

Attacked: staged with all three seats moved since the backup, and every copy was erased: first by the sweep, and then on the word of two empty disks. Both are mended, and `a_removed_bucket_comes_back_though_all_its_seats_have_moved_since_the_backup` failed before each.
By reading, `accept-survivors` would wait without end if a client had already taken the name `NAME-recovered-ID`, until that bucket is removed. Nothing is erased then.
