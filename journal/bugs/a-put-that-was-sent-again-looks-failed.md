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

## What is left

The sign is true of acknowledged puts, and not yet of all that were read. A claim is born in the epoch in which it is finished, and the sweep finishes one without a search for failed puts.
So a put with one copy can get the sign, be read afterwards, and then be dropped as above. This was found by reading, and staged. `known_issue_a_put_that_was_read_looks_failed_if_a_dead_claim_was_finished_beside_it`

Whoever finishes another's conditional write in a later epoch would have to search first. That needs every member after a restart, so aborts and plain completions would fail more often, and a restored member would wait for itself. It was not built.
