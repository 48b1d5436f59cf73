# A lost disk never finishes its hand-over, so `accept-survivors` is refused for ever

Kind: hang or crash. Status: fixed. Found by: the simulator's random runs.

## How it showed

In one of about 50,000 simulated runs with far more faults than usual. After a rebuild of the registry, a lost disk had the record of an upload that had ended long before.
Every pass over that disk stopped with `cannot hand over: Missing`. No answer was wrong.

## Cause

1. The member that the disk asked had joined during a doubt. It had no note of the floor, so its lack of the key showed nothing, and it was given the value as disputed.
2. The disk then waited for a second member to copy that.
3. The other two still had the key's tombstone. It was below the horizon, so they said that they had nothing. But it was newer than the value, so no copy took effect.
4. No tombstone is dropped during such a doubt, and the doubt cannot be accepted before the hand-over has ended.

## Fix

Before it disputes a value, and when a copy has had no effect, the disk looks for such a tombstone at the members (`hidden_tombstone` in `hand_over.rs`). If one has it, the value may go.
That erases no last copy: a tombstone that is newer wins over the value wherever the two meet. If the value has been disputed already, its holder is given the tombstone, which ends the dispute.

## Test

In `crates/sim/tests/cluster/forgotten_floors.rs`: `a_hand_over_ends_though_tombstones_below_the_horizon_keep_its_value_out` and
`so_it_does_if_the_value_was_disputed_before_those_tombstones_were_seen`. `a_dispute_ends_when_the_hand_over_sees_a_tombstone_below_the_horizon` shows that the key is then absent.
The scene puts the two tombstones back by hand, so that it need not race with garbage collection.

## Cost

One more look-up at each member for a key that is about to be disputed. No format or message has changed.

If no member with the tombstone answers during the whole hand-over, and two others do, nobody at hand can tell that the key was deleted. It is then disputed like any such key, and gives `PossiblyStale` until it is deleted or put again.
