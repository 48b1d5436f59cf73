# Deletes of absent keys use up the headroom, and after a power cut keys can be neither read nor deleted

Kind: hang or crash. Status: partly fixed. Found by: the independent check of the promises.

**How it showed.** Three disks were filled until puts got 507. Clients deleted keys that did not exist until those got 507 too, and all nodes were killed. No disk had room to copy the tombstones
that it lacked, so none got its vote back: 38 of 40 gets and deletes gave 503. No seal could drop the tombstones, as that needs a round.

**Cause.** A client's tombstone was admitted up to the same limit as a round's. So were the claims of conditional deletes, aborts and completions, which add an entry however little they free.

**Fix.** Where a member is nearly full, the coordinator asks for room for these too, and [they stop short of what rounds may use](../../docs/overload.md#full-disks). A delete goes on as soon as one member
says that it has the object. Members still take every tombstone that they are sent, since one that has missed an object cannot tell it from an absent key. So that the answers are not out of date,
a coordinator has no more than 512 KiB of tombstones under way for each 512 MiB of a disk. A member also checks its room for a put or a new upload that has neither body nor metadata.

To answer such a delete with 204 and write nothing would be wrong: a put that failed earlier could turn up afterwards.

**Test.** `deletes_of_absent_keys_leave_…` in `crates/sim/tests/cluster/full_disks.rs`, and `crates/cluster/src/tests/full_disks.rs`.

**Cost.** On full disks, deletes that free less than they take get 507 sooner, or 503 while a nearly full member is away. From 96% on, each delete takes one more call to each member, of a kind that earlier builds cannot read.
A node works on about 900 deletes at once for each 512 MiB of a disk, or 100 with the longest keys. Others wait, and get 503 if that takes too long.

**Attacked.** The first case passes, and on full disks every plain delete of an object went on with a node paused or killed. Conditional deletes of tiny objects then get 503, as do repeated deletes.
The limit was at first the same for all disks: with two of six nodes dead, batches that were stuck made deletes of healthy keys take 5 s or fail. Test: `on_large_disks_deletes_that_are_stuck_keep_no_other_waiting`.

The simulator found two more. A member that was once nearly full, and always answered late, counted as full for ever, so no upload could be aborted (`cluster` seeds 242929619780917 and 242929619787960).
A late answer is now heeded: `members_that_were_full_and_are_slow_to_answer_do_not_refuse_deletes_for_ever`. And one full disk could refuse a delete for all three, which `no_request_through_the_other_nodes_fails_or_takes_a_second` caught.

## What is left

A disk whose peers have ample room still takes every tombstone, and may then be [too full to catch up](too-full-to-catch-up.md): `known_issue_deletes_of_absent_keys_use_up_the_headroom_of_one_full_disk`.
After a restart it then got no vote back. Four cures failed.

- The full disk vetoes the delete. One faulty node then fails requests.
- It refuses a tombstone for a key that it lacks, and is left behind. But it may be needed for a quorum to delete an object that it has missed (`a_disk_with_no_room_at_all_takes_every_delete_that_frees_some`).
- It refuses only if the commit says that no member has the object. That was tried at its best, in a scene in which no deleted key has one. The disk's next round copied the tombstones, it ended as full as before, and the get failed on all 24 seeds.
- Rounds too stop short of the headroom. The room is then kept, but no round ends, so the vote stays away: again 24 of 24.

So the trouble was that a disk had to have every tombstone to get its vote back. It cannot simply skip those of keys that it lacks. It would then count as complete, and as a survivor beside an old image it would let a deleted value return.
It now [gets its vote back and stays behind](../a-vote-for-a-full-disk.md), if neither other member has a mark. Test: `a_full_disk_gets_its_vote_back_after_many_deletes_of_absent_keys`.
Where machines may be restored, it must have copied all but the tombstones of keys that it has no entry for. Even an old disk then gives the right value of every key: `a_full_disk_that_may_have_been_restored_gets_it_back_too_as_it_lacks_only_such_tombstones`.
Like its twin, that scene frees the disk after its checks, as the disk stays behind until it has room: `known_issue_a_full_disk_stays_behind_after_many_deletes_of_absent_keys`.

### Deletes that free nothing

Deletes are promised to go on when disks are full. Those that take more room than they free do not, as said above: `known_issue_conditional_deletes_of_tiny_objects_are_refused_on_full_disks`.
Each leaves one more entry until the next seal, which is the tombstone of an absent key or of a claim. A full disk has room for only so many, and no seal ends while a member is away.
They were at first refused whoever had used the headroom, and [now have a share of their own](../room-at-85-percent.md#deletes-that-got-507).
Without the limit this bug is back, which is worse. A claim that lay in its object's own entry would cure it for conditional deletes. That changes the index's format, and was not tried.
So would [the room that is kept for markers](full-disks-refuse-delete-markers.md), if every object had it. That was not built: it would take up to a tenth of a disk of thumbnails for good, for tombstones that go at the next seal.
