# In a partition that is in doubt, an acknowledged put that rots is taken for a failed one and deleted

Kind: lost data. Status: fixed. Found by: the simulator's random runs.

## How it showed

`cairn-sim cluster --seed 9815004684`, at 13e223f. All three members were lost, and a former member gave an acknowledged put to one of the new ones, where it rotted.
A tombstone was written over it. The former member, whose copy was intact, then saw a higher version and forgot its own.

## Cause

Two unmarked members lacked the put, which usually proves that it was never acknowledged (`replica/loss.rs`). But a doubt says just that the members may lack older writes, whatever their marks.

## Fix

No version from before a doubt counts as a failed put. Before the doubt is cast, the members are new, rolled back or behind, and prove nothing either.

## Test

`a_rotten_copy_is_not_taken_for_a_failed_put_while_the_partition_is_in_doubt` acts the seed out.

## Cost

By reasoning: a put that truly failed before a doubt, and rots, now reads as an error, with the value before it salvaged.

Attacked: only read. Nothing was found.
