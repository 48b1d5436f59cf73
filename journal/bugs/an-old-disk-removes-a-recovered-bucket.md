# An old disk removes a bucket that has come back, with what was written to it since

Kind: lost data. Status: fixed. Found by: not recorded.

## How it showed

By reading, and then on 24 seeds of 24. A bucket is removed, comes back with a restored registry, and takes a put. Then the registry and the nodes' folders go back to before its creation.
A disk that knows of the removal and not of the return is the first to open. The bucket was gone, and the put with it.

## Cause

The disks' [catalogs](../buckets-on-the-disks.md) were meant to merge in any order. But a map that had heard "removed" took "came back" for old news, as nothing said which was later.

## Fix

The map and the disks count how often a bucket was removed after it had come back. A disk that has the bucket as back, and knows of as many such removals as the map, revives it
(`Map::revivals`). It does so before it serves, and before it drops any of the bucket's keys.

Attacked: it was [not revived if a client had taken its name](a-recovered-name-is-taken.md). And a disk noted the return in the background, but took writes before. If every node stopped in between,
no disk could say that the removal was outdated (24 seeds of 24). A disk now takes a write to a bucket in doubt only when its catalog is level with the map.

## Test

`an_old_disk_does_not_remove_a_bucket_that_has_come_back_and_been_written_to` in `catalogs.rs`, and `only_a_catalog_from_after_the_last_removal_revives_a_bucket`.
`a_bucket_that_has_come_back_takes_no_write_before_its_disks_have_noted_that` holds back the ratification, and cuts the power as soon as a put is acknowledged.

## Cost

The map's format and the catalog's have one more kind of count, which stays for good. A second removal takes each disk one more flush.
An earlier release did not count it, so a disk that was away for that removal brings the bucket back, private and in doubt.
After any change to the catalog, writes to a bucket in doubt wait until that is ratified and flushed, and fail if it cannot be. Other buckets do not wait.

## When nothing knows that the bucket has returned

If every disk goes back to before the removal too, there is no return to note. Four scenes then lost an acknowledged put, each on 24 seeds of 24:

| The removal comes back with | Test in `catalogs.rs` |
|---|---|
| An image of one disk | `a_later_backup_of_a_disk_does_not_remove_a_bucket_that_came_back_with_every_disk` |
| The folders that the registry is rebuilt from | `nor_does_a_later_backup_of_the_registry` |
| A restored registry, after the put had reopened the closed bucket | `a_registry_from_after_a_removal_does_not_erase_what_was_put_after_a_reopening` |
| A restored registry and two images, while the third disk ran through the first restore | `a_registry_from_after_a_removal_does_not_erase_the_copy_on_a_disk_that_ran_through` |

**Cause.** A removal shows that the bucket was empty in one history. It was taken to hold for the writes of all.

**Fix.** The map marks a removal as *unsure* if it has it from a disk, or from before a rebuild (`Map::unsure_removals`). A disk that has not noted that removal, and has a value of the bucket, revives it.

That is enough if a disk with a write from another history opens only after a rebuild. The last two scenes showed that it need not. A closing reaches two members of each partition. So where the bucket
takes a write after all, it was reopened, or one of those has opened again, or is excused. A disk's vow covered only the last of these, and now covers all three (`DiskVow::raise`).

**Cost.**

- A disk that only missed the deletes and the removal looks the same. If it was away over a rebuild, the bucket came back as `NAME-recovered-ID`. That has been [narrowed since](a-rebuild-brings-a-removed-bucket-back.md).
- A disk flushes its vow beside its first write after it or a peer has opened, or the bucket was reopened. That write may wait for two flushes, which can put a slow disk on record as behind. It was not timed. A registry that is restored from before such a write must be rebuilt.
- The map has one more set of ids, which after a rebuild doubles the room that removed buckets take. So it has [a new format](an-earlier-build-misreads-the-map.md).

Attacked: two more scenes lost an acknowledged put.

| What happened | Seeds | Fix | Test in `catalogs.rs` |
|---|---|---|---|
| A former member ran through the rebuild, and revived the bucket. A hand-over that had begun before still took the object for garbage, and erased it | 7 of 24 | The pass starts again | `a_former_member_does_not_erase_the_object_that_it_has_just_revived_a_bucket_for` |
| The history with the removal had been rebuilt before it, so its map had no digest to hold a vow against. All three disks had counted further than it knew, and passed for current | 24 of 24 | After a rebuild a stamp leaps to its epoch, so such a disk is old. Stamps then take three more bytes | `a_registry_from_after_a_rebuild_and_a_removal_does_not_erase_what_another_history_put` |

Second reading: the stamp's leap and the pass that starts again held, by reading only.

## When a disk cannot tell that the registry is of another history

Two more scenes lost a put, on 24 seeds of 24.

**The registry is 32,768 epochs or more beyond the disk**, and so no longer has the digest of its vow. Such a disk now takes every removal that it has not noted for unsure (`Map::has_outrun`).
It goes by its stamp too, which each opening and round raises, and only when it opens. A disk that serves opens again if its node's map leaps that far.
The tests are `nor_does_one_from_long_after_the_removal` and `nor_does_that_if_the_disk_serves_through_both_restores`.

**The members are [turned back with their memory](machines-turned-back-with-their-memory.md)** to before the removal, and take a put before they reach the registry. They cannot refuse it, but they can keep it.
A removal follows a listing in which two members had no value. So before a member sweeps a value away, it asks the others. If all that answer have one, it revives the bucket. While none answers, the bucket's keys stay.
The tests are `machines_that_are_turned_back_with_their_memory_revive_the_bucket_that_they_took_a_put_into` and `they_keep_that_put_while_one_of_them_is_away`.

**Cost.** One new message, `LookUpAfter`, which only a disk with a value of a removed bucket sends. With no restore at all, a removed bucket can now come back, private and in doubt, in two ways:

- A disk missed its deletes and its removal, and was away for 32,768 epochs, or for as few as half of that.
- A failed put was copied to another member between the last listing and the removal, and the third has it too or does not answer.

So it can if one member missed the deletes, a second is an old copy, and the third does not answer.

Attacked: each rule had a hole.

| What went wrong | The rule now | Test |
|---|---|---|
| With no restore, a disk that had needed no round for 32,768 epochs was away for a moment, and brought back a bucket that was removed meanwhile | A disk that serves raises its stamp every 16,384 epochs | `a_disk_that_has_long_needed_no_round_revives_no_bucket_after_a_short_absence` |
| Two members kept the put and waited for the third. It was replaced by a disk that copied nothing of the bucket, so they swept the put away | They revive the bucket once the question has timed out | `they_keep_that_put_if_one_of_them_is_replaced_while_it_is_away` |
| With no restore, a member that hung held up the sweep for one timeout for each question, though the other's answer had settled it | That answer ended the wait | [Since undone](#when-those-that-took-the-put-had-been-replaced) |

The rest held: `they_keep_that_put_while_two_of_them_are_away` and
`what_a_disk_revives_after_a_long_absence_is_shown_to_nobody_and_can_be_removed_again`. That return was judged a smaller harm than a lost put, as its reads give errors.

Attacked again, by reading: the raising of the stamp held. It is the one that a round makes, it is tried until it succeeds, and a rebuild's leap of epochs does not set it off.

## When those that took the put had been replaced

A successor was seen to lack the put, so it was swept away, on 24 seeds of 24 in two scenes. That was thought unfixable until [the proof failed](../checking-the-proofs.md#the-put-into-a-removed-bucket):
a bucket that comes back gives errors, so it undoes no delete. Two rules now keep the put, with no new message or format.

| Rule | Test in `catalogs.rs` |
|---|---|
| A member revives the bucket if one other member has the object, whatever the third says (`buckets_to_spare`) | `they_keep_that_put_if_one_of_them_had_moved_out` |
| A lost disk revives it for an object that an acceptance may have given up without a look at that disk (`Catalog::revive_given_up`) | `former_members_that_are_turned_back_with_their_memory_keep_a_put_into_a_removed_bucket` |

Both tests also demand that the bucket gives only errors, and can be removed again. One ordinary fault still revives nothing: a delete reaches two members, and an acceptance takes two losses.

**Cost.**

- A member that missed a delete keeps the removed bucket's keys until both others have answered or are lost. One that hangs costs each sweep one timeout for each such bucket. The test that forbade this wait is now
  `a_value_whose_delete_was_missed_is_kept_while_a_member_hangs_and_is_then_swept`.
- A removed bucket comes back if two members have a value of one key. By reading, two old images do that, or a newcomer that has copied the value from a member that missed its delete, and not yet the tombstone.
- It comes back if it was removed after an acceptance, and a lost disk turns up with one of its objects. Each such disk can do that until it has handed over.
- After any acceptance, each pass over a lost disk makes one more scan for each removed bucket. It was not timed.

## What is left

The put was still lost if at most one present member had it. [A disk that has gone back past a move now revives the bucket by itself](../one-copy-in-a-removed-bucket.md), and that entry has the limits.
A roll-back of all three members [counts as such a move](../what-the-fixes-of-restores-left.md).

Two wider fixes were tried earlier, and undone.

**Such a disk takes every removal for unsure.** That takes back an acknowledged removal whenever a replaced disk returns, and `a_late_revival_does_not_undo_a_later_removal` fails with it on 24 seeds of 24.

**A disk revives a bucket that it has taken a put into since its node last checked with the registry**, if it then finds that it is lost or was turned back. That kept the put in both tests.
But a busy node always has such puts. A tester cut one node off and declared it lost, and a bucket that was removed meanwhile came back with its deleted objects, on real nodes.
It also came back when a single machine was turned back, so leaving out the lost disks is not enough. Both faults are far likelier than the bug.
`a_member_that_was_cut_off_after_a_put_and_declared_lost_revives_no_bucket` and `one_member_that_is_turned_back_to_just_after_a_put_revives_no_bucket` fail with that rule.

Not tried: reviving only when a second former holder confirms that it has the put and was turned back too. That needs a new exchange between disks that are closing.

## How it was closed

No disk [revives a bucket, or erases its objects, unasked](../keeping-removed-buckets.md) any more. That replaces the fixes above, and leaves nothing of this bug. The test is `they_keep_that_put_if_its_last_copy_is_on_a_member`.
