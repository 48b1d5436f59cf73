# A streamed put that begins just after a move has ended fails if one node is away

Kind: hang or crash. Status: fixed. Found by: a test in the simulator.

## How it showed

In a random run of `no_request_through_the_other_nodes_fails_or_takes_a_second`, a put waited two seconds for a node that was cut off, and failed.

## Cause

Until the end of a move is ratified, the new member counts toward no quorum. The ratification came 35 ms later, but a stream keeps the route with which it began.

## Fix

A stream that lacks a quorum while a seat is on probation also waits for the map, and takes a later route to the same disks.

## Test

`a_streamed_put_goes_on_once_the_end_of_a_move_is_ratified`, in `crates/sim/tests/cluster/restored.rs`.

## Cost

None outside that moment.

Attacked: only read. The new route is taken only if it has the same disks in the same seats, and only once it gives a quorum, so the wait cannot spin. Nothing was found.
