# An acknowledged put that was sent again looks failed, and its last copy is dropped

Kind: lost data. Status: partly fixed. Found by: the author of commit e32367a4, by reading, and staged by a second reader.

**How it showed.** In a bucket with no versions, a conditional put fences off a plain one that is under way. The plain one is sent again, and A and C acknowledge it. B misses it. C is wiped, and then
A is restored to an image that has the put, or the registry is rebuilt. A drops the put, and only the conditional one is left. Nothing had replaced it, so this breaks P1.

**Cause.** A put that is sent again kept its version, with the epoch of its birth. So B's conditional write was born later and sorts lower, which is [the sign of a failed put](../a-failed-put-without-a-quorum.md#in-a-doubt-and-after-a-rebuild).
By reading, a hand-over has always gone by that sign. Commit e32367a4 extended it to doubts and rebuilds, where a failed put used to cover the conditional one.

| Option | Outcome |
|---|---|
| Dispute the put | One register cannot keep both writes. If the put did fail, that erases the acknowledged conditional one. |
| Do not send a put again if a voter has such a write | It misses a conditional write that has read, and not yet written. |
| Never send a put again | Every seal or move would fail the puts that are under way. |
| Have the put and the claim each announce itself to the voters, and refuse the put if it finds a ballot | Not built. A ballot in a voter's memory has no epoch, and a busy key's puts would get 503 at every seal. |
| Refuse only the acknowledgement | Not built. The put would still be read, and a write that was read must stay too. |
| **Have the put born anew when it is sent again** | Chosen. The sign is then true, and no request fails. |

**Fix.** From feature level 4, a put or delete is born in the epoch in which it is sent (`Registers::as_sent`), as a conditional write always was. A member that has used up the streamed body links its own copy under the new birth.
A write whose first epoch has been sealed keeps its birth and is refused as before, since the tombstone that replaced it may be gone. One that is born after that tombstone is covered by the horizon, which was made for conditional writes.

**Test.** `a_restored_disk_keeps_a_put_that_was_sent_again_after_a_conditional_one`, `a_rebuild_keeps_a_put_that_was_sent_again_after_a_conditional_one` and `a_streamed_put_is_born_anew_where_its_first_commit_has_landed`.
The model now demands that no acknowledged write bears the sign. Without `Rule::ResentWritesAreBornAnew` it finds the bug with one put, one conditional put and no fault.

**Cost.** Only puts that are under way when their partition changes epoch pay. A member that took the first commit writes a record again, and a body of up to 1 MiB. One that misses the second copies the object in its next round. This was not timed.

**A bug of the fix.** A change of tags that cannot link its object succeeds if a put has replaced that. It took the object's new birth for such a put, and so acknowledged tags that it had not written.
A thousand seeds missed that, and a longer hunt found it eight times, as with `cluster` seed 358666688602129 of commit 2881271f. It now asks for another write. `a_new_birth_of_the_object_does_not_pass_for_its_replacement`

The oracle lets a disk drop a put that is still under way, if two further drives get it before anybody is told. It did not know the put under its new birth (`swarm` seed 373310891560019 at 91011421).
Test: `a_put_that_is_still_under_way_may_be_dropped_as_failed_and_then_be_born_anew`.

## A put that was only read

That left the sign true of acknowledged puts, but not of all that were read. A claim is born in the epoch in which it is finished, and the sweep finished one without a search for failed puts. So did aborts, plain completions and hand-overs.
A put with one copy could get the sign, be read afterwards, and then be dropped as above.

| Option | Outcome |
|---|---|
| Dispute the put | As above, that erases the conditional write. |
| Mark a birth that had no search, and take it for no sign | Not built. A claim that is finished twice would lose the true sign of its first birth. |
| The usual search before each finish | Not built. A restored member would wait for itself, and a rotten put would stop the claim that is to make it void. |
| **A search for readable puts above the write, just before its commit** | Chosen. |

**Fix.** From feature level 4, whoever commits a conditional write of the null version has searched in that epoch (`Proposer::commit_write`). If that finds a higher write, it is spread, and the commit is left out. The search passes over a damaged claim, and does not wait for a disk that shows nothing.

**Test.** `a_put_that_was_read_does_not_look_failed_for_a_dead_claim_beside_it`. The model now demands that no write which can be read bears the sign, and finds the bug without `Rule::FailedPutsBeforeEachBirth`.
The two scenes and the one search that show the need for the horizon had a sweep commit a claim beside a failed delete. They now run as before that level. Two more scenes show that need at level 4, with a put that is born anew beneath a failed delete. A scene in which a put spreads after such a commit runs at both levels, with no search.

**Cost.** A conditional write has searched already, so only those who finish or hand over another's pay a round trip. If a voter has restarted, or knows of a higher put that it lacks, they need every member, and the request fails while one is away.

## A put that was unreadable just then

At first the search passed over every damaged copy. If that fault passed before the put was made void, the put could be read and then dropped, as on 17 of a scene's 24 seeds.

**Fix.** A damaged put stops the search until a quorum has it, or its bytes are discarded. Making it void begins with that, and takes a claim only afterwards. So neither waits for the other.

**Test.** `a_put_that_was_unreadable_beside_a_dead_claim_is_kept_if_it_is_then_read` and `a_put_that_rots_for_good_beside_a_dead_claim_does_not_stop_its_key`.

**Cost.** To discard takes every member and the registry. Until then such a claim is not finished or handed over. New conditional writes of the key already waited for that.

## Which puts are from before level 4

[Displacing](a-failed-put-comes-before-the-claim.md) spares a put that was born before `Map::level_raised_at`. [A second reader](../reading-the-checks-of-the-second-site.md#the-product) found that date too early in two ways.
It was 0 after a rebuild from a map older than the raise. Otherwise it was the epoch of the raise, though both fixes wait for its ratification.

**Fix.** Level 4 is dated from the epoch that ratifies or recalls it. Lower levels are dated as before, since nodes of earlier releases must get the same checksum.
The map tells an upgraded cluster by that date, and no longer by its former level alone. So one whose level is recalled refuses unknown hosts only if its catalog says that they were listed.

**Test.** `the_fourth_level_dates_from_its_ratification` and `a_map_from_before_the_raise_dates_the_fourth_level_from_its_recall`. The loss itself was not staged.

**Cost.** More puts count as from before level 4, and are not displaced: all before such a rebuild, and those until a partition's first new epoch after the ratification.

## What is left

Below feature level 4 neither fix applies, and a put from then keeps its false sign until the floor has passed it. Displacing spares such a put, but its last copy can be dropped.
`known_issue_below_the_fourth_level_a_put_that_was_sent_again_is_lost`, `known_issue_below_the_fourth_level_a_put_that_was_read_beside_a_dead_claim_is_lost`

The sign is then the same for a put that failed and for one that was acknowledged, and an older build recorded nothing else. These were weighed by reading, and none was built:

| Option | Why not |
|---|---|
| Dispute such a put, or keep it | That erases the acknowledged conditional write beneath it, whenever the put did fail. |
| Have the disk keep the put, and refuse to copy either | The partition would never catch up, and no command settles such a key. |
| Apply both fixes below level 4 | Nodes of earlier releases coordinate writes until then, and their backups stay. |
| Keep the put in a second register, and dispute the key | It should turn the loss into an error, and takes a new kind of key. |

No design can serve the right one of the two in both runs. But the last option would lose neither, so this is no proof that the loss is unavoidable.
