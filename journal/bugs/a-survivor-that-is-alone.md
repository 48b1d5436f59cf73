# A last disk serves nothing until the other two are declared lost

Kind: hang or crash. Status: open.

## How it showed

On real processes, two nodes of five died. All 143 keys that were on both gave 503 a minute later. After `declare-lost` all were served. No answer was wrong.

## Cause

A read needs two members. One cannot tell dead peers from peers that are cut off and go on without it.

## Attempts

Only by reasoning. A member that has no mark, in a map that is read from the registry after it has answered, has every acknowledged write. But what it has may also be a failed put that the other two lack, while they
serve the value before. So only a version that is known to be committed could be served, and today only the coordinator that wrote it knows that. It would also contradict the promise that no read is
answered with fewer than two disks in reach.

## Test

`known_issue_a_survivor_that_is_alone_serves_nothing_until_the_others_are_declared_lost`, in `crates/sim/tests/cluster/survivors.rs`.
