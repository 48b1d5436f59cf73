# A value comes back after its delete, when the floor stops between two epochs

Kind: wrong answer. Status: fixed. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

In a scene, on 24 seeds of 24. A delete fails on one member while a conditional write is under way, or lies interrupted. That is committed in the next epoch. The delete spreads and is read. A disk that has only the value returns, and the value with it.

## Cause

The tombstone was [born before the value that it replaced](../conditional-writes.md#a-delete-that-is-older-than-what-it-deletes). With the floor between the two it was dropped, and the value passed for a recent write that the members lacked.

## Fix

A tombstone counts until the *horizon* passes it. That is an earlier floor, whose own rise the present floor has passed. No value is born under a tombstone once all members have that, which they do when the first floor rises.
So each such value is below the second floor, and is dropped when it returns. A delete that is sent again no longer needs a new birth.

## Test

The two scenes of `horizon.rs`, and a search of the model of conditional writes. Each breaks a promise without `Rule::Horizon`. The simulator's check of marks has lost its excuse for such a pair of writes.

## Cost

The map's format changes: eight more bytes for each partition. By reasoning, a tombstone lives one period of `seal_every` longer, about four in all. To keep it to that, a seal is now of the epoch half a period before,
and so refuses a commit that has taken five minutes, where it was ten.

Attacked: only read, beside a floor that falls, `Readmit`, and the lifting and voiding of claims. Nothing was found in the code.
The scene `a_newer_map_of_another_history_does_not_undo_a_floor_whose_tombstones_are_gone` had come to restore a registry that already had the floor. It again restores one from before that.

The model had a proposer commit its own claim again after it was done, which the code does not do, and missed `Rule::Horizon` only through that. It now follows the code, and misses the rule in a run with a sweep and a get.
That takes four clients, so the search begins after a fixed opening. The former bounds are still searched with every rule.
