# A rebuild or a repair waits ten quorum timeouts for a member that has been given up

Kind: hang or crash. Status: fixed. Found by: a test in the simulator.

## How it showed

In a scripted scene, a disk took the seat of one that had been given up, and met an object that its source could not read. It asked the given-up disk, and the rebuild stood still. No answer was wrong.

## Cause

A background read has ten times the usual time limit. It ended sooner if its disk went down meanwhile, or [said that the call was lost](a-repair-waits-for-a-lost-read.md). A disk that was down already does neither.

## Fix

A background read from a disk that is not up in the map has the usual time limit. And one from a silent disk ends when that is given up.
Such a disk is still asked, as it may be answering, and may have the only good copy.

## Test

`nor_is_it_if_that_member_was_only_given_up` in `crates/sim/tests/cluster/returning_disks.rs` is the scene. In `hung_peers.rs`:
`a_repair_waits_no_longer_than_usual_for_a_member_that_is_down` and `a_repair_stops_waiting_for_a_silent_member_when_that_is_given_up`.

## Cost

A disk that is down in the map, yet answers, and takes longer than a quorum timeout to open an object, is asked again in a later attempt. No loss is recorded while it says that it has a good copy.
Each call that a given-up member leaves unanswered still takes one quorum timeout, and a damaged object takes several calls.
