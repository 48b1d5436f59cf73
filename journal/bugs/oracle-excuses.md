# The cluster's oracle lets pass more than the three limits allow

Kind: checks. Status: partly fixed. Found by: a reviewer who read the oracles, and had not written them.

## How it showed

A reading of the oracle found [thirteen excuses](../reading-the-oracles.md#what-the-clusters-oracle-excuses-beyond-the-three-limits), whose numbers are used here. Each was then switched off in turn, on 131,108 runs.
Two, 4 and 8, were seen to hide lost data, and 12 hid [an error that lasted for ever](rotten-failed-put-after-a-power-cut.md).

## Cause

Each was added to let a run pass in which Cairn seemed unable to do better.

## Fix

| | Now |
|---|---|
| 1 | Removed, with [the restored registry's](a-restored-registry-is-believed.md) fix. The third limit could still hide that fault where two machines went back. It is now withheld if they went back together with the registry, and a member has the write. |
| 2 | Narrowed. A 404 or an unmet condition lapses only with a write that explains it and that a drive or its [twin](#a-false-report-a-wrecked-drive-that-rotted-again) is seen to have flushed. So do tags that were overtaken, and an upload's ending. An answer is bound by every higher version that an earlier answer named. And no read is excused by its own lapse: each must have been possible when it was answered. The rest is sound: where two writes explain an answer, it may have shown either. |
| 3 | Removed. A damaged entry on a member is a record of the write, whether or not that member has been away. |
| 4 | Narrowed. A disk that is reported as failed holds the write for as long as an autopsy finds it there. One that is reported as blank has lost it only if a fault really took that disk off its drive, after the write and before the report. What is put back later is a backup, and counts under the first limit. |
| 5 | Narrowed. A disk that was declared lost is not given up if it has been in reach since just before two members last had the write. Any absence still counts if the disk was harmed or the registry was lost. |
| 6 | Narrowed. A put or a delete binds later gets and conditions again once it is read while every quorum has it: two members, and during a move two of the next as well. Tags are versions of their object, so that covers them. The rest is sound: while some quorum lacks the write, the limit still applies. |
| 7 | Narrowed. An autopsy lists the keys beyond a lost leaf, so their erasure is checked. So is that of damaged entries, of salvaged values, and of what a store erases while its drive would not open; [see below](#what-is-erased-beside-damage). |
| 8 | Narrowed. Two members must have had the copy, so [no single loss takes the last](erasing-on-one-members-word.md). They must have had it since the disk began the pass in which it asked them. They need not have had it at the same time, which is sound: no disk can know of a fault that follows an answer. A member whose log is cut short by rot is no longer believed; [its copy is read](#a-false-report-a-wrecked-drive-that-rotted-again). |
| 9 | Narrowed. A harmed drive is believed to have flushed a later write only if its twin has that, or an answer has named it. The rest is sound: what is erased had been replaced on two drives. |
| 10 | Narrowed. An upload's record counts as named once its creation is acknowledged, and two drives must have flushed it by then. Tags are named as versions of their object. What is left is sound: if a 404 or an unmet condition showed a write, the history holds later answers to that. |
| 11 | Sound. A store cannot know what was put under it while it ran, and the excuse ends when it opens again. |
| 12 | Narrowed. Only the drives that have had a seat for the key count as harmed. However many are, the value before must be served if two members list it as set aside and one has it intact, or if a node wrote the record of the loss over it and none set it aside. What is left is an error where faults have destroyed it, or only one member lists it; and no node may erase that. |
| 13 | Narrowed. In a bucket that has come back in doubt, the check of marks covers each write that began after the last map which had it removed. Erasing is sound, as the bucket was empty. |

The check of marks has also lost its excuse for a conditional write whose tombstone was dropped first.

Three fixes have each brought a new, narrow one: `had_lapsed_when_passed_over` and `was_vetoed` in `last_copy.rs`, and a rolled-back disk that shows nothing yet in `versions.rs`.
`was_vetoed` took any veto of the key. It now asks what the code asks: that very completion's veto, on a member, and no doubt. It still wants two drives, where the code is content with one.

`DisputedAfterAcceptance` lets a disputed value give errors if it is from before [an accepted doubt](a-backup-after-the-acceptance.md), a floor has risen since, and it hides no value that was acknowledged after the doubt. The checks of marks and of versions treat such a value as they do absence.

Any doubt used to pass once a rebuild had [lost a floor](accepting-after-a-forgotten-floor.md). Now only the one that is cast for that does.

## Acknowledgements on harmed drives

The check of acknowledgements believed that a harmed drive had flushed a write, unless its running store denied it. In an earlier study that left 484 of 627,921 unchecked.
Asking the twins was tried once, and taken out: it refused `forks` seed 16, where tags were acknowledged while one of the two flushed copies was marked as damaged, its medium having been swapped.
That [breaks no promise](#a-second-reading-of-2-6-9-and-12-and-of-discarded-bytes). Now a drive counts only if it or its twin shows the version, marked as damaged or not, unless that is the record of a loss.
`harmed_drives_are_not_believed_to_have_flushed_whatever_is_acknowledged` demands that every seed catches a planted acknowledgement. Before, none did.

## A false alarm about marks

With an earlier study's trial patches, the check of marks failed seed 4 of `an_aborted_upload_that_is_handed_over_late_is_disputed_on_every_member`. A deleted value was being handed over as disputed after a rebuild.
The check took a disputed value for an answer, unless an operator might have given it up, and so found that the member lacked the delete. But such a member answers with an error.

It passed on other seeds by accident. Once all three members had the disputed value, none counted as knowing of the delete, and the first limit excused it. Seed 4 looked in the moment in which only two had it.
Now a disputed value counts as "cannot tell" if the registry was rebuilt after the write that it lacks. That write must still have been below a floor.
`members_that_dispute_a_deleted_value_are_not_taken_to_lack_its_delete` holds the third member back, and fails on 6 seeds of 6 without the change.

## What is left

Two excuses are removed (1, 3), one is sound (11), and ten are narrowed to what is judged sound. These are not checked:

- The intact blocks of a salvaged value that has itself rotted, and blocks that make a whole only with a lost disk's (7).
- That a salvaged value which only one member lists is served (12). No run of 56,000 with thick faults ended so.
- Bytes that a store overwrites by mistake on a harmed drive, while their entry says nothing of it. That is for the store's own simulator.

Attacked: two rules knew nothing of blocks that are spread over several disks. A damaged copy could be erased though it made a whole with another former member's,
and [Cairn did that](a-different-block-rots-in-each-copy.md#a-disk-that-had-left-erased-the-missing-block). And the finale gave up any object that no single drive had intact. Both now try to put the blocks together.
A planted erasure tests the first, and `an_object_is_beyond_repair_only_if_some_block_has_rotted_in_every_copy` the second.

## Test

Every random run and every scene is judged by the narrower oracle. `planted_faults.rs` plants a wrong answer or an erasure beside each of 1, 2, 4 to 10, 12 and 13, and demands that it is caught. In 24,306 runs that were thick with restores and harmed drives, the narrowings of 2, 5, 6, 9, 10 and 13 found no fault of Cairn's.
Narrowing 7 found [one](a-different-block-rots-in-each-copy.md#a-disk-that-had-left-erased-the-missing-block). `returning_disks.rs` plants three losses beside a veto, one of them in a doubt.

In the other direction, two of those runs were false alarms. A write had failed on its way to a second drive, and was rightly dropped below the floor, but a harmed drive passed for a second holder. A value that no answer has named now needs a second holder that is seen, as one that was passed over already did
(`a_failed_put_on_one_drive_may_be_dropped_below_the_floor_though_the_others_were_harmed`).
A second reader planted two losses there, and both are caught: a value that a get had shown, and one that had only failed a condition. The second passes if the key is written again before any read, as under 10.

## Cost

A check of an erasure looks at a second member, and a harmed drive is simulated twice. Not timed.

## What is erased beside damage

- **A damaged copy** counts as a good one if it and the members' copies make a whole, and theirs alone do not.
- **Any other damaged entry** has no bytes to lose, but keeps an older value from being served. If an answer has named it, it may go only as a good copy might, with members that list it; or in a doubt; or if a limit applies and the map says that the others have every write. It then looks like a put that failed.
- **Bytes that are discarded while the entry stays** are held to the rule for an erasure, if they were a good copy or had a block that the members lack. They may also go if no answer has named the write, a limit has applied to it, or a copy was on its way.
- **A salvaged value** may be deleted only once some drive has had a later value intact. It may be forgotten if the members have it.
- **A drive that would not open** is searched through the eyes of its running store. With no such store, nothing of Cairn's can read it, and formatting it destroys nothing more.

## A false report: a put that still awaited its third member

`cluster` seed 8775075976764, at 9dbd51e. Two members flushed a put. The third never did and was never put on record as behind, so the put was neither acknowledged nor read.
One holder was rolled back and the other declared lost, and a conditional delete then rightly found the key absent. The first holder was restored with the put and dropped it, as keeping it would have undone that delete.

The oracle called that the destruction of a last copy. It knew that a write may still await a member only below the floor, and the third member's drive had rot, so it passed for a holder.
`was_passed_over` now lets such a write go if no answer has named it, two drives have flushed the conditional write, and a member that was never on record as behind is not seen to have flushed it.
A write that was acknowledged or read is named, so it is held to the same rule as before. An answer that names no version, such as a 404 or an unmet condition, is left to the check of the history, as under 10.

`a_failed_put_on_two_members_may_be_passed_over_though_the_third_was_harmed` fails under the old rule. A second reader planted a read of the put in the same scene, and the erasure is then caught
(`a_put_that_the_third_member_lacks_may_not_be_passed_over_once_it_has_been_read`).

## A false report: a failed put that was read later

`cluster` seed 155753722188776. A failed put lay on one member, and an earlier conditional delete, which had failed too, was finished on the other two. The member's seat moved, its successor copied the put, and it dropped its own copy.
The put then spread from the successor and was read, as a failed put may be. The oracle took that read for proof that the dropped copy had been needed.

If a write has been on no two members at once, only requests that began before the erasure now count. `a_failed_put_that_was_passed_over_and_dropped_may_yet_spread_from_a_new_member` fails under the old rule.

## A false report: a swapped medium that did not open for a while

`cluster` seed 118358124911736, at 88f7cec. An old image was put under a running store, which in the end wrote over it. For a moment in between the drive did not open, so `was_slipped_under_the_node` missed that a fault had brought the entry.

It now looks back past states that the store's own writes left damaged, provided that the medium then opens as the disk that the fault brought, and that the store does not have the entry itself. A second reader showed that the last condition is needed. `a_medium_that_is_slipped_under_a_running_node_may_not_open_for_a_while` fails under the old rule.

## A false report: a tombstone that was replaced within one flush

`cluster` seed 173508208394060. A delete and a later put were flushed together, and a get that came between them rightly found nothing. All disks were then rolled back, and the loss accepted. No state of any drive had the tombstone, so the oracle held the cluster to that 404.

Such a read may now also lapse with an acknowledged delete that began before it ended and is below what two drives had, but only if no tombstone that was seen can explain the read. A second reader showed that the rule was looser without that last condition. `a_read_of_nothing_lapses_with_a_delete_that_a_put_replaced_within_one_flush` fails under the old rule.

## A false report: a wrecked drive that rotted again

`cluster` seed 254397402932912. After a rebuild of the registry, disk 6 dropped its copy of an upload's record at 21.69 s, once both members, disks 1 and 4, had verified theirs.
Rot had left disk 1's drive impossible to open at 5.29 s, while its store ran on, and struck it again at 7.0 and 14.4 s. The oracle saw a copy on such a drive only if exactly one fault had struck.

The first cure looked back to the state before the wreck, and believed any member whose last flushes were hidden. Both guesses are gone.
When a fault strikes under a running store, the simulator keeps a twin of the drive that gets the same writes and no fault. The store's index is read from the twin, and each value from the real drive (`Contents::in_use`).

`a_disk_may_hand_over_to_members_whose_drives_would_not_open_and_have_rotted_again` plays the case, and demands that the twin was needed. With the twin switched off, it fails with that false report. `nor_are_they_if_no_autopsy_can_see_what_the_members_flush` shows that a copy which a later fault destroyed is refused.

Second reading: `had_the_missing_piece` and the pooling in `is_beyond_repair` only add ways to fail.

## Three more that the twin has settled

These showed in 56,000 runs that all harmed several drives, many times as often as usual. The first two are false reports that the older oracle would have made too.

- Two drives lost an acknowledged delete, one of them unrecorded. That one had been wrecked, and was struck again between its flush and the answer, so the oracle took it never to have had the delete.
  It now asks the twin: `a_put_may_be_lost_unrecorded_by_wrecked_drives_that_were_harmed_again_before_the_answer`.
- A failed put rotted on two drives. The second was wrecked when it took the put, and opened again only once that was marked as damaged. The oracle saw one holder, and so demanded the value before.
  It now asks the twin: `a_failed_put_that_rots_on_two_drives_may_give_errors_though_no_autopsy_saw_it_reach_the_second`.
- The twin itself missed 14 of 2,222 acknowledged writes that no autopsy found. A medium that is swapped takes the cached writes with it, so the next flush changed only the twin, and no state was kept.
  One is kept now, and the twin has found all of the next 5,800.

## A second reading of 2, 6, 9 and 12, and of discarded bytes

The question was whether a rule can refuse a right run. None was found that does. This is by argument, and no new fault was planted.

| Rule | Why a right run passes |
|---|---|
| 2: a 404 lapses only with a write that is seen | The answer rested on two flushes. Each is in a state of its drive, or of the twin. |
| 2: a read must have been possible | A write that has lapsed stays in the history with an unknown outcome, so a read of it can always be placed. |
| 6: a write that is back binds again | Every quorum has it or a later one, whatever the 404 showed. Any write that can have followed explains an answer, and so does a new lapse. |
| 9: only a twin vouches for a hidden flush | As for 2. |
| 12: `was_buried` | `salvage` comes before each record of a loss. If the store has marked the value as damaged, the rule does not apply. If it marks it meanwhile, the link fails and no record is written. |
| 12: `has_value_set_aside` | Every quorum lists the value, a copy can be read, and the finale retries. |
| Discarded bytes | Only `Replica::discard` turns an entry into the record of a loss, and only if the others lack the write and have every acknowledged one. A write that was named must then have lapsed, or be on its way. |

2 and 9 rest on the twin missing no flush. That is measured (5,800 of 5,800), and not proved. A miss gives a false report only in a run that also needs that very excuse.

**The two that were loosened.** `lost_silently` and `is_beyond_repair` now treat a flush that the twin shows as they treat one that an autopsy shows. Every other condition stays, and a drive that was never harmed has no twin.
They are looser in one way: the twin also completes a flush that failed on the real drive. So a drive that has both rot and failing flushes can count as a holder of a write that it never confirmed.

**Tags with one good copy break no promise.** A change of tags links the object's bytes and does not read them, as the completion of an upload does. In that run both disks flushed the link, and the last answer of the swapped disk before it called its copy good.
The store refuses to link a copy that it has marked (`a_part_that_has_rotted_or_has_no_bytes_is_not_linked_into_an_object`), so the mark came later. P1 promises two flushes, and not that no fault has yet to be found: it is as if the copy had rotted just after the answer.
A check through the twins must therefore accept a marked entry, unless it is the record of a loss. That is about the tags alone: they must not [cost the put a copy](tags-cost-a-put-its-last-copy.md).
