# A restored disk's round waits for the third member

Kind: error. Status: fixed. Found by: a tester of the fixes of removed buckets. It came with [one of those](a-last-copy-in-a-removed-bucket-is-swept.md#once-the-two-had-caught-up).

**How it showed.** C was down while a bucket was emptied and removed. A went away, and C returned and caught up. B's disk was then restored. It never caught up from C, and puts got 503 until A returned or was given up. Gets worked.

**Cause.** The round of a disk that has lost writes asks the third member about each object of a removed bucket that its source has (`vet_if_removed`), and fails without an answer. The source's sweep keeps those objects for the same silence.

**Why it stays.** Compare two runs. In one, C has only missed the delete. In the other, all three took a put after the removal, as A and B were restored with their memory. In both, A is away, B is restored, and C has the object.
If B finishes its round, it passes for a member that never had the put. In the second run A may then return restored too, and C sweeps away the last copy. If B revives the bucket instead, a removal is undone in the first run.
We found no rule that tells them apart. That is no proof: a second reader showed that the two scenes differ in the age of the image, and in whether the source had fallen behind. The fix stays, as the loss that it mends is worse.

| | Why not |
|---|---|
| Pass over a member that is silent | It was built. Puts then worked, but `a_put_into_a_removed_bucket_is_kept_if_one_holder_is_restored_while_another_is_away` lost its put on 20 seeds of 24. |
| Also count a peer's earlier roll-back against it | Much the same [undid a removal](healed-restores-undo-a-removal.md) before. |
| Record that the round ended without that answer | It should mend this, and needs a new format. Left to try. |
| Do not wait if the restored disk already knows of the removal | It is not known to be safe. Left to try. |
| Fail only the partitions with such objects, not the whole pull | It would help for a small bucket. Left to try. |

**Test.** `known_issue_a_restored_disk_waits_for_the_third_if_its_source_has_missed_a_removal`. It passes if the bucket is only emptied.

## How it was closed

No disk [revives a bucket, or erases its objects, unasked](../keeping-removed-buckets.md) any more. That replaces the fixes above, and leaves nothing of this bug. The test is `so_it_does_if_its_source_has_missed_a_removal_too`.
