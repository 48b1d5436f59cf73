# A disk that is taken back after it seemed blank revives a removed bucket

Kind: wrong answer. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** A node started with a blank drive at its path, a bucket was emptied and removed, and the right drive was put back. The bucket returned as `NAME-recovered-ID`, with 20 of 20 deleted objects. Nothing had been restored.

**Cause.** [A disk that was only taken for blank is taken back](a-twin-with-the-same-address.md), and counts as rolled back. Its objects of a removed bucket then pass for puts that a restored machine took after the removal.

**Fix.** Unless a partition needs it, such a disk is taken back only if it has no object of a removed bucket. Otherwise it stays lost and hands over, as it did before.

**Test.** `a_disk_that_was_taken_for_blank_stays_lost_if_it_has_objects_of_a_removed_bucket`.

**Cost.** That disk must be replaced. One look into its index for each removed bucket, before it is taken back.

## What is left

A tester of this fix gave a second node a blank drive too, and put the first right drive back first. Its partitions needed it, so it was taken back, and the bucket returned, disputed. That took an earlier move. In the other order it did not return.
`known_issue_a_disk_that_is_needed_back_after_it_seemed_blank_brings_a_removed_bucket_back` shows it.

No fix was built. Two were weighed, by reading. To leave the disk lost would keep a cluster from coming back from a backup of its drives. To take it back and not revive the bucket would sweep away what may be the last copy of a put.
To tell this drive from an old image, the map would have to keep the stamp that it overwrites when it takes a disk back.

## How it was closed

No disk [revives a bucket, or erases its objects, unasked](../keeping-removed-buckets.md) any more. That replaces the fixes above, and leaves nothing of this bug. The test is `a_disk_that_is_needed_back_after_it_seemed_blank_brings_no_removed_bucket_back`.
