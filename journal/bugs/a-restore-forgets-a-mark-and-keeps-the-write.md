# A restore forgets that a member is behind, and keeps the write that it missed

Found by fresh seeds of `restores`: 327413495839625 on commit 13063706, one of 13,000. **Fixed.**

## How it showed

A get of an acknowledged put found nothing, while both disks that had flushed the put still had it.

## Cause

The third member was cut off. The backup of the registry and the other machines fell into the 27 ms between the two flushes and the third's mark. After the restore, nobody knew of that mark.
The third had kept running and so had forgotten nothing. It agreed with the registry, stayed unmarked, and answered alone. It could also have given a restored peer its vote back.

The mistake was to think that a node which kept running needs no mark. But a mark is what *others* know of it.

## Fix

When the controller vouches for a restarted registry, it marks as behind each member whose two peers both went down with the registry. That is an existing change of the map, so it needs no feature level.

A first idea was to refuse lone reads while both peers are unvouched. That ends too soon: their rounds clear those marks before the third has copied anything.

## Test

`a_member_that_kept_running_is_not_believed_if_both_peers_may_have_forgotten_its_mark` gives a stale read without the fix.

## Cost

One more round for such a member.

## What is left

The member is also marked if both peers come back blank, and its keys then need `accept-survivors`. A tester of the fix showed that, and we left the mark out where both disks were on none of their nodes' drives.
**That gave stale reads**, as a tester of the core showed on real processes: the blank drives stood in for intact ones, which had a later put. The exception is undone.

No other rule can do better. In one run etcd and two machines restart, and their drives are destroyed. In the other the two acknowledge a put while the third is cut off, etcd and both `state_dir`s are restored, and the drives are out of sight.
Every byte in reach is the same. `nor_is_it_believed_if_both_come_back_blank` is the second run, and `known_issue_it_needs_an_operator_if_both_come_back_blank_and_nothing_was_restored` the first.
