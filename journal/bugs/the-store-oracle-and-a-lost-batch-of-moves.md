# The store's oracle knows no cause for damage when one fault takes a batch of moves and its echo

Kind: checks. Status: fixed. Found by: the simulator's random runs, in the review of commit 13e223f.

## How it showed

`cairn-sim store --seed 192914850844020` failed, as one of 684,641 fresh seeds.

## Cause

A batch was misdirected onto the batch before it, so one fault took that batch and the echo of its records. It had moved objects, and their old extent
was rightly in use again. After a crash the old entries came back, and the store rightly called the objects damaged. The oracle saw no fault that had hit them.

## Fix

If the first batch of a lost tail and the next one were both hit, each later write counts as a hit on what it overwrote (`Damage::note_lost_tail`).
The loss of one batch still excuses nothing, and nor does it excuse an object that was not overwritten.

## Test

`an_object_whose_move_is_lost_with_its_echo_is_hit_by_what_has_overwritten_it_since` (`sim/src/store/damage.rs`). The seed is among the regressions too.

## Cost

None to the system.

Attacked: only read. The excuse needs a lost tail and hits on both batches, and covers only bytes that were overwritten afterwards. It is kept.
