# Below the floor, a disk that has left erases an older value though the newer one has rotted

Kind: lost data. Status: fixed. Found by: the simulator's random runs.

**How it showed.** `cluster` seed 38336039504543, one of about 70,000. A lost disk had the value before an acknowledged put. A member's copy of that put had rotted unnoticed, and the disk was formatted with fewer than two good copies left.
Had every copy rotted, there would have been no older value to salvage.

**Cause.** Above the floor, a hand-over has two members read their copies, whichever version those are of. Below it, they did so only if theirs was the same write, and an index that listed a later one was believed.

**Fix.** They always read them (`HandOver::settle`). A copy that fails is then mended, or the older value is salvaged, as above the floor.

**Test.** `a_disk_that_has_left_keeps_the_value_before_a_put_that_has_rotted_unnoticed`, in `crates/sim/tests/cluster/handing_over.rs`.

**Cost.** Two reads of each object that was replaced while the disk was away for long.

Attacked: a member that was up but silent was asked too, and stalled such a hand-over for as long as it was silent. It is now left out, as above the floor
(`a_disk_that_was_away_for_long_hands_over_beside_a_member_that_is_up_and_does_not_answer`, in `hung_peers.rs`).
