# On well-filled disks, moves wait for each other for ever

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

In the simulator, six nodes that were 85% full lost power, and returned one by one after `rebuild_after`. In 2 of 6 seeds dozens of moves then stood still, with no trouble listed.

## Cause

A move to a full disk was kept if the disk's seats would fit once all moves had ended. But the keys of a seat that it was giving up stayed until that move ended, and that move waited for another full disk.

## Fix

A move to a disk that has run out of room is cancelled if the disk that leaves is still in service. So that it is not started again and again, a move that can wait starts only if the disk, as full as it reports itself to be,
has room for it and its other moves. `status` warns of a disk that has no room for what it must copy, also in a whole cluster.

## Test

`every_move_ends_when_nodes_return_one_by_one_after_they_were_given_up`, in `crates/sim/tests/cluster/power_cuts.rs`;
`a_move_that_can_wait_is_cancelled_when_its_disk_is_full_and_starts_only_where_there_is_room`, in `crates/map/tests/placement.rs`; and `cairn-sim healing`.

## Cost

What a cancelled move had copied is thrown away. A nearly full disk makes fewer moves at once.

Attacked: staged with one disk that is full though its seats would fit. [Rebuilds and drains still waited for it](a-rebuild-waits-for-a-full-disk.md), which is now mended.
