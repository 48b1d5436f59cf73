# Overloaded with objects of about 1 MiB, a node serves almost nothing, and blames its replicas

Kind: hang or crash. Status: fixed.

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

The same load was then served at 140 a second of 178 with 800 KiB. With 1 MiB it was 188 of 120, as gets took the place of puts, which had 17 of 60. About 3% of the failures were
not `SlowDown`. That is one run, on a busy machine. The median wait was still 3 to 5 s, since gets are not weighed by their size.

A commit that times out in a full queue still gets `ServiceUnavailable`, because it may yet take effect.

## Test

`an_answer_for_which_there_is_no_room_is_not_made`, `fewer_slow_writes_are_an_overload_if_each_carries_a_window`, and the put of two windows in
`an_overloaded_node_begins_few_long_bodies_and_all_of_them_again_afterwards`.

## Cost

While memory for bodies is short, each get makes one more round of calls. A node whose disks are too slow for them may shed writes once 86 large uploads are waiting, where it took 257 small ones.
