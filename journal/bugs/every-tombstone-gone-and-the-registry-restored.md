# A deleted value returns when every disk with its tombstone is destroyed and the registry is restored

Kind: wrong answer. Status: fixed. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

By reasoning, and then in a staged scene. A and B acknowledge a delete while C is away. Both disks are destroyed, and the registry and the nodes' folders are
restored to before the delete. C serves the value.

## Cause

Compare that with a run in which there was no delete: C has the value and no mark, and A and B are destroyed. There C must serve it, as a put stays readable while one disk that flushed it
survives. All that is left is the same in both runs. Whether the tombstone had been dropped by then plays no part.

## Fix

This was first held to be impossible, as no record of the delete is left. But C need not serve: an error is right in both runs, and a survivor that is behind already gives one.
So a survivor that is *unvouched*, having gone down together with the registry, now counts as behind (`Map::may_lag`). Its partition is put in doubt. Deltas of earlier formats are replayed by the old rule.

**Cost.** A power cut that takes the registry and destroys two disks of one partition needs `accept-survivors`. The simulated operator had to accept such a doubt in 36 of 1,918 random runs.

## Test

`a_value_does_not_return_when_its_tombstones_are_destroyed_and_the_registry_is_restored`, in `crates/sim/tests/cluster/registry_runs.rs`, serves the deleted value without `Rule::UnvouchedSurvivors`.
`the_lone_survivor_of_a_power_cut_that_took_the_registry_serves_once_it_is_accepted` is its innocent twin.
