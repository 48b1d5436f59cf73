# A rebuild brings back a bucket that was removed while a node was down

Kind: wrong answer. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** One node was stopped, and a bucket was emptied and removed. etcd then lost its data, the node started, and `rebuild-registry` was run. The bucket was listed as `NAME-recovered-ID`, `possibly-stale` reads gave 20 of 20 deleted objects, and `status` said that all was whole. 0.2.0 does the same.

**Cause.** A rebuild makes every removal [unsure](an-old-disk-removes-a-recovered-bucket.md#when-nothing-knows-that-the-bucket-has-returned), as a disk may have writes of another history. Each disk that had not noted one revived the bucket, even if it had seen only the history of the copy that was rebuilt from.

**Fix.** Such a disk notes the removal as it opens (`note_missed_removals`). It could have opened under that copy with no rebuild, and its sweeps now judge the objects as they would have then: a second copy, a doubt, or two peers that have lost writes still revive the bucket. All of these must hold (`Map::has_only_lagged_the_copy`):

- The copy has the digest of the last epoch that the disk has seen. A put from a history without the removal would have raised the disk's vow into that history.
- The disk has not gone back.
- The map has it as stopped, or as fallen behind between that epoch and the rebuild. The reports were lost with the registry, and only they might have shown that a machine which took part in the removal was restored with its memory.

**Test.** `a_rebuild_brings_no_bucket_back_that_was_removed_while_a_node_was_down` and `…_was_stopped`, which fail without the fix on 24 seeds of 24. `a_put_into_a_removed_bucket_outlasts_a_rebuild_though_its_last_holder_was_away` guards the other side.

**Cost.** Such a disk reads its catalog once more. If it has missed a removal, it opens only once the rebuilt map is ratified. No request's path is changed.
A rebuild used to save by chance [the last copies that a sweep takes for missed deletes](a-last-copy-in-a-removed-bucket-is-swept.md#what-is-left). On such a disk it no longer does.

**Not chosen.** To retire the disk with its objects, as after a long absence, would cost a node all its disks for having been down. To ask its peers whether they have noted the removal needs a new message.

## What is left

The bucket still returns if the copy cannot show that the disk was only away: it is older than the disk's last epoch, is itself from a rebuild that the disk missed, or has no record that the disk stopped or fell behind. These were found by reading, and have no test of their own.

## How it was closed

No disk [revives a bucket, or erases its objects, unasked](../keeping-removed-buckets.md) any more. That replaces the fixes above, and leaves nothing of this bug. The test is `a_rebuild_brings_no_bucket_back_that_was_removed_while_a_node_was_down`.
