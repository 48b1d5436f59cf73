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

## What is left

- Tags that were set apart from the put, and unfinished uploads, are not handed over.
- An acceptance that an earlier release made is not on record.
- An image that is put *over* the member that it was taken from counts as that member, rolled back, and drops what the others lack. It takes two backups: the earlier is restored and accepted first.
  The test is `known_issue_a_later_backup_that_is_put_over_a_member_after_the_acceptance_is_dropped`. No fix was tried. Such a disk raises its stamp as it opens, so its age would have to be recorded with the roll-back.
