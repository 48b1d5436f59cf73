# A backup of 0.1.0 makes every disk diverge, and the runbook forbade the remedy

Kind: lasting errors. Status: open. Found by: the review of commit fa590a3d.

## How it showed

Images of 0.1.0 were restored with an empty etcd. Every disk diverged, and the only remedy that kept the data in place was allowed "if no machine was restored".

## Cause

Such disks [have no timeline](../disks-without-a-timeline.md), so they cannot show that their writes are of one history. The remedy needs just that, and the images of one backup meet it.

## Fix

None. It takes the operator's word, which `status` and the runbooks give for a backup too.

## Where else it was sought

Images from 0.2.0 on have timelines.

## Test

`known_issue_a_backup_of_an_earlier_release_diverges` (a scene, whose disks have their timelines taken off) is expected to fail.
The remedy's own is `diverged_disks_of_an_earlier_release_are_admitted_on_the_word_that_nothing_was_restored`. Its steps were run once on real images of 0.1.0, and served all 50 objects that were checked.

## Cost

None.

## A fix that was unsafe

Admitting all such disks unasked was weighed and not built: images of two histories look the same, and merging those can undo a later put.

One fix was suggested, in `cluster/src/upkeep/disk/diverged.rs`: admit them unasked if the roll call is complete and all holders of each partition have equal entries, keep the doubt, and record a branch.
**That is unsafe.** Equal entries show that the disks in reach agree, but say nothing of one that comes later:

1. The branch would have a presumed timeline (`Timeline::presumed_up_to`). That has no digests and no openings for the epochs beyond the map that was rebuilt from.
2. `Timeline::last_shared` counts an epoch as shared unless a digest, an opening or a skip shows otherwise.
3. So a late disk whose own history parted in those epochs, with no skip, seems to share them. It is merged, its writes are ranked by epochs that both histories used, and an earlier put can undo a later one.

Commits 6e572109 and bfb6cb50 built it, and marked those epochs as shared with no later disk. That left the epochs which the map's copy does cover.
If the copy is of one history and the disks are of another, a late image of the copy's history shows its digest, is admitted, and undoes their later put.
`a_late_image_of_another_history_undoes_no_put_on_disks_of_an_earlier_release` lost that put on both seeds that were tried, and so did a variant with `accept-survivors` before the image. So it was taken out again.

A safe fix must also have the map remember that it has presumed a history, and compare every later disk with the members. The operator's word has the same gap, but it is the word that no such disk exists.
