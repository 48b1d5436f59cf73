# Puts fail for a moment after a nearly full member has returned

Kind: hang or crash. Status: fixed. Found by: the independent check of the promises.

**How it showed.** In an [outside check](../checking-the-promises-again.md), two puts got `503 ServiceUnavailable` within 21 ms. The cluster was whole, the machine was busy, and three of four disks were 96% full. Neither put took effect.
The same was then staged on real processes. After one node was paused for 0.6 s, puts through the others sometimes failed for up to 0.7 s more. With disks about 80% full, none failed. Commit c8219df does the same.

**Cause.** `ask_for_room`, in `coordinator/room.rs`, did not ask a member whose circuit breaker had tripped. If that member was nearly full, it counted as away, and the put was refused with no retry.
That lasted until another call to the member reset the breaker. The logs do not prove that this is what failed the first two puts.

**Fix.** Before a put is refused for want of an answer, every member that the map has as up is asked once more, whatever its breaker says. What the answers must show is unchanged.
A member that the map has as silent is still not asked: its drive may have hung, and it would then promise room for a put that it cannot take.

**Test.** In `crates/cluster/src/tests/puts.rs`: `a_put_is_taken_just_after_a_nearly_full_member_has_returned`, and the two after it, which show who waits.

**Cost.** While a nearly full member hangs and the map has it as up, the puts that are refused for that are refused 0.2 s later (`behind_after`). No put that was taken before waits any longer.

Attacked: the staging on real processes was run again, with full disks and twenty pauses of 0.6 s. Before the fix, puts failed after 11 of them, for up to 1.7 s. With it, they failed after none.
About six puts fail during each pause, as they should while a nearly full member is silent. By reading, a changed map cannot fail the question, and asking again accepts nothing that one round of the same answers would refuse.
