# The seeds that still fail

**The problem.** At cc30367 the cluster's simulator failed 41 of 1.8 million runs ([the campaigns](an-oracle-that-knows-the-truth.md#what-it-found-in-the-mended-protocol)).
They were then traced, in a quarter of an hour. Seeds drift, so replay these **at that commit**. Every fix needs [a scripted test](testing-the-fixes.md):
a seed that passes after a fix proves little if its run now goes another way before the fault.

## Where it stands

Each campaign had fresh seeds, mostly of `cluster`, with some of `swarm` and `forks`. The oracle changed between them, in both directions, so the rates do not measure Cairn alone:
about half of the causes were the oracle's or the simulated operator's.

| Commit | Runs | Failed |
|---|--:|--:|
| 5e7bcfd | 233,578 | 7, and 14 processes of 32 did not end |
| 67b2ebc | 655,574 | 9 |
| 66af3b0 | 528,838 | 10 |
| 03cd7bf | 2,024,457 | 33 |
| 5eb0eab | 1,014,461 | 3 |
| d61c2b7 | 763,823 | 2 |
| c8b53e9 | 1,701,583 | 5 |
| 577472a | 343,406 | 2 |

The store's simulator failed 7 of 1.55 million runs meanwhile. The five that were traced were its oracle's, and the other two pass with those corrections.

These are the last seven, and only the first is mended.

| Seed | Cause |
|---|---|
| 9704015353 (c8b53e9) | Cairn's. A completion reached one disk and rotted, and a round gave a second disk the record of that loss. The proposer found its version on two disks, and acknowledged it. It now fails. The seed passes with that change, and [a scene guards it](bugs/three-fixes-had-no-test.md). |
| 9712041286 (c8b53e9) | Cairn's. A failed put was on one disk, which was rolled back, so the search for failed puts found nothing and two conditional writes took lower versions. A second restore brought the put back, and rounds spread it. |
| 9741017460 (c8b53e9) | All three members were rolled back. One dropped the last tombstone 18 ms before the floor fell, and an old claim was finished. The value showed only after the operator accepted the survivor. That may be the second limit, or a lost copy. |
| 9700013747 (c8b53e9) | A lost disk whose index had partly rotted (inferred) handed nothing over, and survivors were accepted while a look-up could still find the write on it. |
| 9719000033 (c8b53e9) | The oracle's. Tags that were superseded at once were never stored, so it finds no version to apply the first limit to. |
| 9803003730, 9815004684 (577472a) | Not traced. One is stuck in a roll call, and the other is not linearizable. |

**What I got wrong.** I took the failures for a short list that one pass would end. Every campaign had new kinds, and several came from the fixes before it: the first row above came from the
cure for 9301010806. The outside audit also found a reverting delete in its first half hour that no seed had shown: no scene had turned all folders back across a floor.

## Mended

| Seeds | Cause | Evidence of the fix |
|---|---|---|
| 8355000657, 8440001493, 8524001690, 8210000734 | The rebuilt registry lacked a bucket. [The disks now keep a catalog](buckets-on-the-disks.md). | The scenes of `catalogs.rs` |
| 8206000438 | A second try of the search for failed puts kept the voters' bounds, but not what they held. A failed put undid a conditional write. | `a_failed_put_that_was_found_and_could_not_be_copied_is_not_forgotten_by_the_next_try` fails without it |
| 8541000089, 8175000301, 8425002977 | Survivors were accepted while a disk with the last copy was in the middle of opening. | `a_disk_that_is_in_the_middle_of_opening_is_waited_for` fails if no fresh attempt is asked for. The first fix was [partial](testing-the-fixes.md) |
| 8360002719, 8122002395 | The same, while the disk was closed only because the registry had not answered. | `a_disk_that_is_closed_only_because_the_registry_does_not_answer_is_waited_for` failed with the first fix in place, which was [partial](testing-the-fixes.md) |
| 8472002743 | Under an old map, one disk that was rolled back kept a deleted value on the word of another. | `an_old_member_does_not_keep_a_deleted_value_on_the_word_of_one_that_has_gone_back_since` fails without it |
| 8104000463 | A report that had been sent by 3.1 s arrived at 5.08 s, after two later ones and 11 ms before the restarted node read it. A report now names the one that it replaces. | `a_report_that_arrives_late_does_not_replace_a_later_one` failed on the old code |
| 8402000150 | A disk that had a write error was opened again, and its manifest was then damaged. A write of the failed store ended very late, and is inferred to have landed on it. An opening now [waits for such writes](opening-a-disk-again.md). | Weak: the seed passes, but its run parts two seconds earlier. The wait has scenes of its own. |
| 8226001981, `forks` 8595001960 | A rebuilt map did not know the disks that had the write. [A roll call](a-roll-call-after-a-rebuild.md) now waits for them. | Five scenes in `roll_call.rs` fail without it |
| 8056002172, 8275003502, `forks` 8612000829 | Stuck in or after a rebuild, for [three reasons](a-roll-call-after-a-rebuild.md#three-ways-to-get-stuck). The last was the simulated operator's. | Tests of the first two fail without the fixes |
| 8546000412, and 9110007242 of a later campaign | The registry was restored with machines or their folders. [Part was a fault, and the rest is the third limit](a-roll-call-after-a-rebuild.md#a-restore-that-looks-like-a-power-cut). | The scenes of `whole_restores.rs`; the seeds were not replayed |
| 8474001099 | The oracle's: a restored registry used epochs again, so a lost write looked newer than the doubt that covered it. | A scene fails without the correction |
| 8317001635 | It looked like the first limit, but one disk alone had gone back in a power cut, which took its node's unflushed note. [The note is now flushed](noting-each-flush.md). | `two_disks_that_go_back_by_one_flush_during_a_power_cut_are_noticed` |
| 8335002782 | Every copy and the registry were lost, which looks like the first limit. But a node that the rebuild did not hear still had a record, so the answer should have been an error. The roll call is meant for that. | Reasoned; not replayed with the roll call |
| 8081002217 | An upload whose record had reached one disk never expired. | `an_upload_whose_record_reached_only_a_disk_that_reads_avoid_expires_too` fails without it |
| 8047002192, 8364001388 | Members waited for ever for a lost disk that no longer opened (inferred). | `a_lost_disk_is_no_longer_waited_for_once_it_is_damaged_beyond_opening` fails without it |
| `swarm` 8584002727 | Every pass of a hand-over gave up on a busy member. | `a_hand_over_ends_though_its_own_calls_are_more_than_a_member_takes_at_once` fails without it |
| 8236000610, 8030004066, `swarm` 8584003282 | After a move every member lost or missed a write, one of them silently. They were believed while a former member still had it. | `a_former_member_is_heard_before_a_member_that_crashed_is_believed` |
| 8102002236 | A disk dropped an old value on the word of a member that had been lost since. | The scenes of `erasing.rs` |
| 8347000775, 8457001812 | The oracle's: that member went back a few milliseconds before the flush, when nobody could know. | The seeds pass with only the oracle changed |
| 8167003940 | The oracle's: tags had reached two disks, but the third had neither flushed them nor been put on record, so nobody was told. | The seed passes with only the oracle changed |
| 8387000843, 8512001384 | The oracle's: a delete that was born before a conditional write replaced it, and was rightly dropped. | The seeds pass |
| 8480003628, 8530002575, 8243002054 | The oracle's: swapped drives left no good copy, so the error was right. | Read by a second person |
| 8185001462 | The oracle's: a higher tombstone came and went between two looks. | The seed passes |
| 8423001359, 8305003024 | The oracle's: a medium with the write was swapped in under a running node, and counted as within reach. | The first passes, and a scene in `excuses.rs` failed before |
| 9209014689 (at 67b2ebc) | The oracle's: all three members went back to before a completion, two of them unrecorded, so the upload was open again and could be aborted. That is the first limit, and this check knew of no limits. The sweep of claims was suspected, and had no part in it. | The seed passes with only the oracle changed, and a scene in `excuses.rs` failed before |
| 9209008564 (at 67b2ebc) | The oracle's: an object was lost under the first limit, its forerunner was given tags, and a later image of a drive brought the object back. Having seen it before and after, the check took the tags for its own. | The same |
| 9112006156 (at 5e7bcfd) | A removed bucket came back with a rebuilt map, [without its tombstones](buckets-on-the-disks.md#what-a-second-look-found). It is now in doubt. | `a_value_does_not_come_back_with_a_removed_bucket` failed before |
| 9317010373 (at 66af3b0) | A behind record was lost with the registry and the folders of both members that had the write. | `the_disks_remember_a_behind_record_that_the_registry_and_the_folders_have_lost` failed before |

## From a campaign at 67b2ebc

Replay these at that commit. With the three changes applied to it, each seed runs as before up to its fault, and passes.

| Seed | Cause | Scene that failed before |
|---|---|---|
| 9216011804 | Two members lost their last flush, one of them unnoticed, and the third was declared lost while it could still be read. A round waits for such a disk to hand over unless it has a member with no mark. It counted the joining disk as one, which has no mark because it has promised nothing. No earlier scene had a move under way at that point. | `a_joining_disk_does_not_spare_crashed_members_the_wait_for_a_lost_disk` |
| 9207019178 | The oracle's. A delete was rightly given up by an operator, but a get that had shown it stayed binding. Such a get names no version, and the oracle overlooked a drive that had flushed it unseen, because the drive's latest state came from a second fault. | `a_read_of_a_delete_lapses_with_it_though_one_holder_had_its_medium_swapped_twice` |
| 9220007480 | The oracle's. Two disks did flush the write, one onto a swapped medium that no autopsy can open. The answer came two seconds later, and the oracle asked the store of a new disk on that drive whether it had the write. | `a_disk_that_was_formatted_since_cannot_deny_that_its_drive_flushed_a_write` |

Looking for the first mistake elsewhere found it once more. A round had its source [check that it has not been turned back](keeping-the-last-copy.md#a-machine-that-is-turned-back-with-its-memory) only if it
had a single source. A joining disk always has two, even where one is behind and so adds nothing. Every source is now checked unless all three members took part, as for a read.
`a_move_does_not_end_on_the_word_of_one_member_that_may_have_been_turned_back` failed before.

## Entries that were destroyed or went back, at 66af3b0

| Seed | Cause | Scene that failed before |
|---|---|---|
| 9302008514, and 9448019286 at 03cd7bf | A disk that had left forgot the last good copy, because all three members listed the object. All three copies had rotted unnoticed. The hand-over took the newest member's copy for fresh, but any time may pass between a move and its hand-over. A member now always reads the object first. That costs one more read of whatever is moved, which was not measured. | `a_disk_that_has_left_keeps_the_last_good_copy_though_all_three_members_list_the_object` |
| 9301010806 | A proposer whose epoch had ended committed its claim again, although later writes had replaced it. It landed on a member that had dropped the tombstone and missed the put after it. No answer was wrong, but the write had been born anew, so the floor no longer showed it to be deleted. The proposer now skips the write, as any other proposer that found the claim already did. | `a_proposer_does_not_commit_its_claim_again_once_a_later_write_has_replaced_it` |
| 9303004964 | The oracle's. A failed put had reached one member and a joining disk, and was dropped below the floor. Those are two drives but no quorum. | `a_failed_put_on_one_member_and_a_joining_disk_may_be_dropped_below_the_floor` |
| 9525007134, at 5eb0eab | The oracle's. A failed put had reached one member and a joining disk, as in the row above, but was dropped because a conditional write had passed it over. | `a_failed_put_on_one_member_and_a_joining_disk_may_be_passed_over_and_dropped` |
| 9463029813, at 03cd7bf | The oracle's. A lost disk had tags that had been replaced on all members, where the new ones had rotted. The oracle wanted the old ones kept, but only an object's earlier value is ever served. The seed passes with only the oracle changed. | `a_part_that_was_replaced_may_be_erased_though_the_new_one_has_rotted_everywhere` |
| 9436011629, at 03cd7bf | The oracle's. A disk whose index was beyond repair was formatted. For 0.1 ms between two of the format's writes it opened again, presumably from its older superblock, and the oracle took the second write for the erasure of a readable disk. The seed passes with only the oracle changed. | None |

## Histories that were not linearizable, at 66af3b0 and 03cd7bf

| Seeds | Cause | Scene that failed before |
|---|---|---|
| 9303007231 (66af3b0) | The oracle's. A put was read, lost, given up, and only then acknowledged. The read was taken to bind until the acknowledgement. | `a_put_that_is_read_and_given_up_before_its_acknowledgement_lapses_when_it_is_given_up` |
| 9324009559 (66af3b0) | The oracle's. A get of nothing names no version, and was tied to the highest that it might have shown. It had shown a lower one, which was lost under the first limit. A first change, which only looked past drives that may hide a write, left the seed failing. | `a_read_of_nothing_lapses_with_its_delete_though_two_disks_flushed_a_later_one_meanwhile` |
| 9422016204, 9433007329, 9434022221, 9448013640 (03cd7bf) | They pass with the same two changes. Each lost a write under the first or second limit. | The same |
| 9418001367 (03cd7bf) | Cairn's. Two members flushed a delete and the third went on record as behind. The registry was restored to before that, one of the two machines was restored too, and the other's disk failed for a time. The third had no mark in the restored map, so it was believed. | `a_member_with_no_mark_is_not_believed_while_the_node_of_a_failed_disk_knows_a_later_map` |

The last is the known fault of [a registry that is restored with a machine](a-roll-call-after-a-rebuild.md#a-restore-that-looks-like-a-power-cut), in a form that the oracle does not count apart.
The node with the failed disk had seen the registry diverge a tenth of a second before the round ended. Such a node now [stops the round](a-roll-call-after-a-rebuild.md#a-peer-that-knows-better). The same run with that node down is still wrong.

## A disk that was forgotten too soon, at 5eb0eab

| Seed | Cause | Scene that failed before |
|---|---|---|
| 9502021796 | Cairn's. A drained disk was forgotten before it had handed over. Two members were then rolled back on record and the third unnoticed, and no round waited for the former member, which had the last copy. | `a_former_member_cannot_be_forgotten_before_it_has_handed_over` |
| 9524014808 | The oracle's. A read took 1.7 s and rested on a drive whose medium had been swapped. That node restarted before the answer, which was the only moment at which the oracle asked what a drive may hide. | `a_slow_read_of_a_delete_lapses_with_it_though_a_swapped_holder_restarts_before_the_answer` |

`forget` took a disk with no seats for empty. It now refuses one that has keys left over, and `wait` lasts until they are handed over. To forget a node that has been given up
still gives up whatever is on it, as that is how a dead machine is retired.

## Runs that were stuck on damage, at 03cd7bf

Each seed passes with these changes, and has a scene that failed before.

| Seed | Cause | Scene |
|---|---|---|
| 9418000627 | A read that had waited too long for the registry took the third member's version, which was a failed put that had rotted. The registry was always that slow, so the read that makes such a put void always failed. It now goes on waiting if that version is damaged. | `failed_puts.rs` |
| 9430018661 | The oracle's. Two members were declared lost and handed over, and the third then rotted. It held that one harmed drive can spoil only a failed put. | `excuses.rs` |
| 9400007398 | The oracle's. The only good copy was on a medium that had been swapped in under a running store, whose index pointed elsewhere. | `excuses.rs` |

## Three disks that had no mark and lacked a write, at 03cd7bf

| Seed | Cause | Scene that failed before |
|---|---|---|
| 9429022852 | Cairn's. A floor rose and its tombstones were dropped. A restored registry then got one epoch further without that floor, and the rebuild took its map, since both were ratified equally far. An old disk handed a deleted value over, and nothing said that it was deleted. | `a_newer_map_of_another_history_does_not_undo_a_floor_whose_tombstones_are_gone`, on 24 seeds of 24 |
| 9419004793 | The oracle's. Two machines went back unreported, which is the third limit, and the holder was cut off for 6 ms just as a round looked for it. Absences were sampled every 50 ms. | `a_holder_that_is_cut_off_between_two_looks_has_been_away` |
| 9406007971 | The oracle's. The same, with a holder that did not open because every write to it failed. | `a_holder_whose_drive_takes_no_writes_is_away_from_two_nodes_that_go_back` |

The first looked like a removed bucket that had come back, but the bucket had only been closed. A node saved its map before it dropped a tombstone, which is enough while
there is one history. With two, only ratification decides which map survives, so the rise of a floor is now a change of shape. Merging the floors of all maps in the rebuild was the other way. It was not tried, as
a floor means something only together with the seats that settled it. The price is a call for vows after floors rise, at the pace that the ratifier already keeps.

**Narrowing an excuse found another fault.** Once the oracle demanded that a holder be away when it is asked after, `members_that_crashed_wait_for_the_third_while_its_disk_is_opening`
failed on 24 seeds of 24. The third disk had stopped opening because it had seen a later map than the registry's, so its node said that it was not coming, and the other two served an old value.
The reader's own cuts had counted as that disk's absence. Such a node now has the others wait for the rebuild.

## A peer that fell silent, and tags that were swept, at d61c2b7

Both seeds pass with these changes applied to that commit. Neither came from the excuses that had just been narrowed.

| Seed | Cause | Scene that failed before, on 24 seeds of 24 |
|---|---|---|
| 9647005297 (forks) | Cairn's. The registry was restored, and so was one of two machines that had flushed a put. The other told that machine of its later map, which [stopped the round](a-roll-call-after-a-rebuild.md#a-peer-that-knows-better). Its answer to the next probe was lost, and silence counted as knowing nothing, so the round ended without it. Writes were then acknowledged in epoch 26, and after the rebuild the put of epoch 31 outranked them. | `a_peer_that_has_told_of_a_later_map_still_stops_the_round_when_it_falls_silent` |
| 9641018902 | The oracle's. An object was read and given tags while its put was still unanswered. Both disks that had it were wiped, and the operator accepted the survivor, which had only the tags and swept them. The put was then sent again, and the oracle wanted the tags back with it. | `tags_that_are_swept_while_their_object_is_given_up_do_not_come_back_with_it` |

A node now keeps what a peer last said of the map until that peer answers again or the registry is rebuilt. If the peer never returns, the round waits until its disk is declared lost; no scene plays that.
This is kept in memory only. If the asker restarts while the peer is silent, or never heard it, the known fault of a registry that is restored with a machine remains. As the seed shows, that fault
can also undo writes that were acknowledged meanwhile, since their epochs are lower.

Missing tags are let pass only if a drive flushed their deletion when a limit already applied to their object.
