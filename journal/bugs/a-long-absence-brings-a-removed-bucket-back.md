# A disk that was long away brings a removed bucket back

Kind: wrong answer. Status: fixed. Found by: the oracle of removals, in a scene that had taken it for right.

**How it showed.** A disk missed a delete and the removal, and returned after 32,768 changes of the map. The bucket came back in doubt, though nothing was restored.

**Cause.** The map no longer has the digests to tell that disk's history from another, in which its object would be a last copy.

**Fix.** The disk's timeline is compared with the map's. If its openings or leaps show another history, it revives the bucket as before. Otherwise it is [retired with the objects](one-old-disk-brings-a-removed-bucket-back.md), and the removal stands.

**Test.** `a_disk_that_was_long_away_brings_no_removed_bucket_back`, which was an expected failure.

**Cost.** The disk needs `replace`, and a cluster with no spare disk has two copies until then. If the histories did part, with no opening or leap in the disk's, its last copies are shown only by an export.
An unfinished upload of a removed bucket no longer counts as an object here, as it does not elsewhere, so it is swept. No request's path is changed.

## What is left

The bucket still returns if a fellow member is lost, given up or still catching up after a loss, as the partition then needs the disk. `known_issue_a_disk_that_was_long_away_brings_a_removed_bucket_back_if_a_peer_is_lost` shows that.

The need for `replace` falls short of P6. A tester of the fix made that many changes in seven minutes, by tagging a bucket. `known_issue_a_disk_that_was_long_away_and_missed_a_removal_must_be_replaced` shows it.
Left to try: let the disk serve if the openings in its timeline prove that it is of the map's history.

## How it was closed

No disk [revives a bucket, or erases its objects, unasked](../keeping-removed-buckets.md) any more. That replaces the fixes above, and leaves nothing of this bug. The test is `a_disk_that_was_long_away_and_missed_a_removal_serves_again`.
