# The simulator demands a feature level of which no trace is left

Kind: wrong test. Status: fixed. Found by: a fixed seed of the simulator.

## How it showed

Once drives were probed for reports, `upgrades --seed 16` took another course, and failed: the cluster went back from level 3 to level 1.

## Cause

The level was raised at 4.4 s. At 7.4 s the registry and all three machines, with their folders and drives, were put back to 2.3 s. The oracle still held the cluster to the raise.

## Fix

When the registry and every machine go back together, so does the promise. If one machine is spared, it binds as before.

## Where else it was sought

The other restores in `storm/backups.rs` leave the registry alone. Several faults together might also erase every trace; that was not seen, and is not excused.

## Test

`random_upgrades_keep_every_promise`, while that seed keeps its course.

## Cost

None.
