# An acknowledged put that was sent again looks failed, and its last copy is dropped

Kind: lost data. Status: open. Found by: the author of commit e32367a4, by reading, and staged by a second reader.

**How it showed.** In a bucket with no versions, a conditional put fences off a plain one that is under way. The plain one is sent again, and A and C acknowledge it. B misses it. C is wiped, and then
A is restored to an image that has the put, or the registry is rebuilt. A drops the put, and only the conditional one is left. Nothing had replaced it, so this breaks P1.

**Cause.** A put that is sent again keeps its version, with the epoch of its birth. So B's conditional write was born later and sorts lower, which is [the sign of a failed put](../a-failed-put-without-a-quorum.md#in-a-doubt-and-after-a-rebuild).
By reading, a hand-over has always gone by that sign. Commit e32367a4 extended it to doubts and rebuilds, where a failed put used to cover the conditional one.

| Option | Outcome |
|---|---|
| Dispute the put | One register cannot keep both writes. If the put did fail, that erases the acknowledged conditional one. |
| Do not send a put again if a voter has such a write | It misses a conditional write that has read, and not yet written. |
| Never send a put again | Every seal or move would fail the puts that are under way. |
| Have the put born anew when it is sent again | It should close the gap, as the sign would then be true. But a member that took the first commit has used up the body, and the caller keeps the old version. It changes every put, and there was no time left for seeds. |

None was built.

**Test.** `known_issue_a_restored_disk_drops_a_put_that_was_sent_again_after_a_conditional_one` and `known_issue_a_rebuild_drops_a_put_that_was_sent_again_after_a_conditional_one`. The oracle catches both, so a random run could too.
With a fence and no conditional put, `a_put_that_was_sent_again_survives_on_one_disk` passes.
