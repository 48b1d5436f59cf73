# Overloaded with objects of about 1 MiB, a node serves almost nothing, and blames its replicas

Kind: hang or crash. Status: partly fixed.

## How it showed

Three nodes with one hard disk each, half gets and half puts through one node. With 1,200 clients and 800 KiB it served about 30 requests a second, of the 180 that it can.
With objects of just over 1 MiB, puts fell to about 2 a second of 55. Up to 29% of the failures were `ServiceUnavailable`, and not `SlowDown`.

## Cause

- A get was read from the disk before its memory was charged, and dropped if there was none.
- Admission control counted requests and not bytes, so a disk's queue was full before anything was shed. Streamed windows were not counted at all.
- While a node shed load, it refused puts of two windows as long bodies, but not gets of that size.

## Fix

While memory is short, a get finds out its size and is charged before it reads (`s3/src/clients/charge.rs`). A write that carries a whole window counts as three requests,
and so does a stream that waits for its quorum. Puts and gets count as long from the same size on.

That helps, but not reliably. All runs were on a machine with five times as much work as processors:

| Objects | Run | Served a second, of what it can | Puts | Failures that were not `SlowDown` |
|---|---|---|---|---|
| 800 KiB | 1 | 140 of 178 | 33 of 89 | 3% |
| 800 KiB | 2 | 49 of 180 | 5 of 90 | 10% |
| 1 MiB | 1 | 188 of 120, as gets took the place of puts | 17 of 60 | 3% |
| 1 MiB | 2 | 117 of 109 | 26 of 52 | 8% |

## Attempts

The queue of commits still grows to three times its limit, since many puts are let in together while their bodies are on the way. And the queue of reads seldom sheds, so gets crowd puts out.
Two things were tried and taken back: judging a large put again once its body has come, and weighing each get by the mean size of recent ones. With both, 64 of 179 were served at 800 KiB.
The second did not make a scripted scene shed either, and why was not found. The first did make such a scene refuse the late puts.

A commit that times out in a full queue still gets `ServiceUnavailable`, because it may yet take effect.

## Test

`an_answer_for_which_there_is_no_room_is_not_made`, `fewer_slow_writes_are_an_overload_if_each_carries_a_window`, and the put of two windows in
`an_overloaded_node_begins_few_long_bodies_and_all_of_them_again_afterwards`. What is left: `known_issue_large_puts_that_were_let_in_earlier_overfill_a_queue_that_sheds`.

## Cost

While memory for bodies is short, each get makes one more round of calls. A node whose disks are too slow for them may shed writes once 86 large uploads are waiting, where it took 257 small ones.

Attacked: only the changes of its tests were read. They add assertions and remove none.
