# A rebuild or a drain waits for ever for one full disk, though others have room

Kind: hang or crash. Status: fixed. Found by: whoever attacked the fix for moves that wait for each other.

## How it showed

In the simulator, one disk of six was full and the others 15% full. A node died, and some of its partitions stayed at two copies. A drain did not end either.

## Cause

The planner took all partitions to be of the average size. By that estimate the full disk had room, so it was chosen, and a rebuild was never taken from it.

## Fix

A rebuild or a drain first looks among the disks that report room for one more partition, and only then by the estimate alone. A move to a disk that has run out of room is cancelled if another disk reports room for it.

A member that was seated by `Reseat` is not moving, so it keeps its seat if it [fills up afterwards](too-full-to-catch-up.md).

## Test

In `crates/sim/tests/cluster/full_disks.rs`: `a_rebuild_passes_over_a_disk_that_is_full`, `a_rebuild_leaves_a_disk_that_fills_up_meanwhile` and `a_drain_passes_over_a_disk_that_is_full`. Each failed in all its seeds before.

## Cost

What a cancelled move had copied is thrown away. Where no disk reports room, the planner looks twice (not measured).

Attacked: only read, for a move that is started and cancelled without end, with zones and with two partitions that want the same room. None was found.
