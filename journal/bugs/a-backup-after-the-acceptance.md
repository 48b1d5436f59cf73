# After `accept-survivors`, a backup's objects are taken for deleted

Kind: lost data. Status: partly fixed. Found by: a tester of the operator's tools.

## How it showed

Three drives of five were destroyed and replaced. The operator accepted the survivors, and listed the backup's images as further disks some time later.
48 of 600 objects stayed 404. Cairn said that the members had all that was on the images, and advised replacing them.

## Cause

Once the doubt has ended, the floor rises past the loss. A hand-over takes what the members lack below the floor for deleted.

## Fix

The map records each acceptance, and when the writes were born that it may have given up. A disk that had not handed over by then gives the members each such object that they lack, as *disputed*.
It cannot be served as current, since a client may have deleted it and the tombstone be gone. It goes by a claim, so that it undoes no conditional write. That claim never expires: in the first form of the fix one that was interrupted did, and left a tombstone.

That applies to a lost disk, a copy of a disk and a former member. The map notes each that has handed over since the doubt, or one that is left in its node would dispute whatever is deleted later.

## Test

`sim/tests/cluster/accepted_losses.rs`. The three tests that expect a dispute failed before. The oracle has a new excuse for that error, `DisputedAfterAcceptance`.

A tester broke it in two ways, on real nodes. Each is mended, and has a test there that failed before.

- A conditional put that met the hand-over of a lost one on the same value was replaced by that: 65 of 247 in one run. The mark of a dispute is the top bit of `born`, so it lifted the lost one above. It is now spread only after its claim.
  The excuse would have let that pass. It now holds only if the last acknowledged write may have been deleted or given up.
- A later snapshot passed for an earlier one that had handed over, as both had one stamp. An image is now known by a digest of its objects' versions. That costs one more scan of its index, in a cluster that has had a doubt.

## Cost

The map has a record for each accepted partition and each such image, for good, and a new change, `HandedOver`.
Objects that really were deleted come back from such a disk as disputed too. They and the listings that reach them give errors until they are deleted or put again.

## A disk that serves

Three more scenes lost the only copy, each on 24 seeds of 24. A later image was put *over* a member. It was put over a disk that had left since. Or a member was away at the acceptance, and was then moved out.

**Cause.** The map knew only of former members that were away. A disk raises its stamp as it opens, so that no longer showed its age.

**Fix.** Each disk notes on itself up to which epoch its members have heard it (`upkeep/disk/heard.rs`), so the note goes back with an image. It raises that only while it has nothing to hand over in an accepted partition.
If it has fallen behind since the acceptance, it also waits for a floor. What it has from before a later acceptance is handed over as disputed. A member does so by a claim too, and then copies the dispute back.

Tags that an earlier release kept apart now go with their object.

**Test.** In `accepted_losses.rs`: `a_later_backup_that_is_put_over_a_member_…`, the four `so_it_is_if_…`, `a_member_that_was_away_at_the_acceptance_…` and `tags_that_an_earlier_release_kept_apart_…` fail without the fix.
`a_backup_that_is_put_over_a_member_undoes_no_conditional_put` and `a_member_that_goes_back_to_after_the_acceptance_disputes_nothing` guard it.

**Cost.** One more local key, and one flush of each disk after an acceptance. An image from before an acceptance now brings deleted objects back as disputed over a member too.
So may a disk that was away at an acceptance, if it hands over before it has caught up and a floor has risen in each such partition. A member with such an object waits for both others, if they vote.

A tester broke that in two ways, on real nodes. In each, an ordinary outage long after an acceptance brought deleted objects back as disputed, and listings failed. Each test failed on 24 seeds of 24.

| Cause | Fix | Test |
|---|---|---|
| A disk of an earlier release has no note, and so counted as away at every acceptance | Its stamp shows that. It gets a note as it opens: the map's epoch, or if it has gone back, the last epoch that it has seen. So does a new disk | `a_disk_that_took_part_in_an_acceptance_under_an_earlier_release_disputes_nothing`, `nor_does_a_backup_that_such_a_release_made_after_the_acceptance` |
| A disk that was away waited for a floor, and none rises in a partition with no tombstones | It seals the partitions that it waits for | `a_member_that_has_caught_up_after_an_acceptance_disputes_nothing_after_a_later_outage` |

**Cost.** The wait still lasts about three periods of `seal_every`. After those seals, a late backup's objects are disputed in quiet partitions too.

## What is left

- Unfinished uploads are not handed over: `known_issue_an_unfinished_upload_on_a_backup_that_comes_after_the_acceptance_is_dropped`. No fix can open them again. Compare a run in which the upload outlived the loss, was completed,
  and its object deleted, with the tombstones dropped. Members and backup hold the same bytes in both, and a second completion would bring a deleted object back. A disputed upload can only be aborted, so that would save nothing.
- An acceptance that a release before format 9 made is not on record.
- **Fixed later.** A member that was away at an acceptance, and had yet to open under a release that keeps the note, was taken to have been heard, and dropped what only it had. Taking it for away had been tried and taken back, as it may bring deleted objects back as disputed in an upgraded cluster that has had an acceptance. The two runs look alike, so both now give that error: `a_member_that_missed_an_acceptance_under_an_earlier_release_keeps_the_last_copy` and `a_disk_that_took_part_in_an_acceptance_under_an_earlier_release_disputes_a_deleted_value`.
- An image that such an earlier release made after an acceptance
  counts as from before it, if the disk had neither raised its stamp nor vowed since. Its deleted objects are then disputed. `known_issue_a_backup_with_no_note_since_the_acceptance_disputes_a_deleted_value` stages those notes.
