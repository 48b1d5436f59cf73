# Puts fail for a moment after a nearly full member has returned

Kind: hang or crash. Status: open.

**How it showed.** In an [outside check](../checking-the-promises-again.md), two puts got `503 ServiceUnavailable` within 21 ms. The cluster was whole, the machine was busy, and three of four disks were 96% full. Neither put took effect.
The same was then staged on real processes. After one node was paused for 0.6 s, puts through the others sometimes failed for up to 0.7 s more. With disks about 80% full, none failed. Commit c8219df does the same.

**Cause.** `ask_for_room`, in `coordinator/room.rs`, does not ask a member whose circuit breaker has tripped. If that member was nearly full, it counts as away, and the put is refused with no retry.
That lasts until another call to the member resets the breaker. The logs do not prove that this is what failed the first two puts.

**Tried.** No fix yet. Asking a nearly full member whatever its breaker says should do, and would delay each refusal by up to `behind_after`.

**Test.** `known_issue_a_put_is_refused_just_after_a_nearly_full_member_has_returned`, in `crates/cluster/src/tests/puts.rs`.
