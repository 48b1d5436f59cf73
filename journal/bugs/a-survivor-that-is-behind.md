# A last disk that has missed some writes gives errors for all its keys

Kind: hang or crash. Status: open. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

On real processes, C missed 20 overwrites, and the disks of A and B were lost. All 60 keys that nobody had written since answered `PossiblyStale` until an operator ran `accept-survivors`. No answer was wrong.

## Cause

Compare two runs. In one, a key is left alone while C is away. In the other, it is overwritten on A and B. C's disk and the registry are the same in both. Durability demands C's value in the first,
and linearizability forbids it in the second. Cairn gives the error.

## Attempts

None can succeed with what is recorded today. The runs would differ only if each write that is acknowledged without C first flushed its key's name to a third place. That is a new protocol, with
one more flush for every write during an outage.

## Test

`known_issue_a_survivor_that_is_behind_serves_none_of_its_keys`, in `crates/sim/tests/cluster/survivors.rs`.
