# A deleted value returns when every disk with its tombstone is destroyed and the registry is restored

Kind: wrong answer. Status: open. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

By reasoning, and then in a staged scene. A and B acknowledge a delete while C is away. Both disks are destroyed, and the registry and the nodes' folders are
restored to before the delete. C serves the value.

## Cause

Compare that with a run in which there was no delete: C has the value and no mark, and A and B are destroyed. There C must serve it, as a put stays readable while one disk that flushed it
survives. All that is left is the same in both runs. Whether the tombstone had been dropped by then plays no part.

## Attempts

None can succeed: no record of the delete is left anywhere.

## Test

`known_issue_a_value_returns_when_its_tombstones_are_destroyed_and_the_registry_is_restored`, in `crates/sim/tests/cluster/registry_runs.rs`.
