# On a nearly full disk small puts starve a large write, so that no flush ends and memory grows without bound

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

Three hard disks, 85% full, with 48 clients that overwrite objects of 256 KiB and one that puts 4 MiB. Each node grew by
about 500 MiB a minute, no large put succeeded, and disks that were behind stayed so.

## Cause

A large write waited while garbage collection was short of room, and small puts kept it short. Every later flush waits for every earlier
write, and rounds wait for a flush. On a hard disk each put also kept its body until a flush ended, to offer it to the cache then.

## Fix

- A large write gives way only until the store's next tick. It then queues among the puts by its age (`end_giving_way`).
- What waits for a flush is charged to the cache's budget for staged bodies. Beyond that, the cache is told at once, as on flash.

## Test

`a_large_write_that_gives_way_does_not_hold_up_a_flush_for_ever` (`sim/tests/store`), and
`bodies_that_wait_for_a_flush_before_they_are_cached_take_bounded_memory` (`cluster`).

## Cost

By reasoning: under such load large writes now take their share of the room from small puts. They are still slow, at worst a window for each tick.

Attacked: only read. Nothing was found.
