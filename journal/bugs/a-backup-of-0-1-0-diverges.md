# A backup of 0.1.0 makes every disk diverge, and the runbook forbade the remedy

Kind: lasting errors. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

Images of 0.1.0 were restored with an empty etcd. Every disk diverged, and the only remedy that kept the data in place was allowed "if no machine was restored".

## Cause

Such disks [have no timeline](../disks-without-a-timeline.md), so they cannot show that their writes are of one history. The remedy needs just that, and the images of one backup meet it.

## Fix

Such disks [are admitted if no object differs between them](../disks-without-a-timeline.md#refusing-only-what-would-be-presumed), in a doubt that `accept-survivors` ends. Otherwise it takes the operator's word, which `status` and the runbooks give for a backup too.

## Where else it was sought

Images from 0.2.0 on have timelines.

## Test

`a_backup_of_an_earlier_release_is_admitted_if_no_write_is_contested` (a scene, whose disks have their timelines taken off) was an expected failure.
The remedy's own is `diverged_disks_of_an_earlier_release_are_admitted_on_the_word_that_nothing_was_restored`, in which one disk now misses the last put. Its steps were run once on real images of 0.1.0, and served all 50 objects that were checked.

## Cost

One more pass over each such index, with look-ups at the peers. That was not timed.

## A fix that was unsafe

Admitting all such disks unasked was weighed and not built: images of two histories look the same, and merging those can undo a later put.

One fix was suggested, in `cluster/src/upkeep/disk/diverged.rs`: admit them unasked if the roll call is complete and all holders of each partition have equal entries, keep the doubt, and record a branch.
**That is unsafe.** Equal entries show that the disks in reach agree, but say nothing of one that comes later:

1. The branch would have a presumed timeline (`Timeline::presumed_up_to`). That has no digests and no openings for the epochs beyond the map that was rebuilt from.
2. `Timeline::last_shared` counts an epoch as shared unless a digest, an opening or a skip shows otherwise.
3. So a late disk whose own history parted in those epochs, with no skip, seems to share them. It is merged, its writes are ranked by epochs that both histories used, and an earlier put can undo a later one.

The fix therefore marks those epochs as shared with no later disk. The operator's word has that gap, but it is the word that no such disk exists.
