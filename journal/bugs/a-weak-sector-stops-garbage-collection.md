# One weak sector stops garbage collection, and so all writes

Kind: outage. Status: fixed. Found by: a tester of garbage collection.

## How it showed

One sector gave another wrong bit at each read, under an object whose other copy was away. The disk went from 66% to 99% full, and every put failed. No release had this.

## Cause

[The fix for wrong reads](garbage-collection-keeps-a-wrong-read.md) waited at such a chunk and took no other victim. It could not tell one sector's fault from the drive's.

## Fix

A [control read that must verify](../reads-that-disagree.md) tells them apart. The extent of a weak sector is set aside, untouched from that stretch on. It is tried again after 60 ticks, or before writers would be refused.
A scrub already goes past such a chunk.

## Test

`a_weak_sector_is_left_where_it_is_and_stops_no_writes` and `gc_comes_back_to_a_sector_that_was_weak_for_a_while`, in `sim/tests/store/flaky.rs`.

## Cost

Each weak sector holds one extent until its object is repaired or deleted, and may cost a pass over the index each minute.
