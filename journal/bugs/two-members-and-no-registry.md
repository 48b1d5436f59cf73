# Two healthy members serve nothing while the third and the registry are both down

Kind: hang or crash. Status: open. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

On real processes, with the registry and one node down, 60 of 60 keys gave 503, though two disks agreed on each. No answer was wrong.

## Cause

Compare that with a run in which B is cut off, an overwrite is acknowledged on A and C, and A is then turned back with its memory to before it. With C and the registry down, A and B are the
same in both runs, so they must not answer.

## Attempts

None can succeed while machines may be turned back with their memory. `memory_snapshots = false` rules that out, and reads then go on for the versions that the node which is asked knows to be committed.
So does [an operator's word that the cluster is never restored](../a-power-cut-needs-no-operator.md).

## Test

`known_issue_two_members_serve_nothing_while_the_third_and_the_registry_are_down`, in `crates/sim/tests/cluster/survivors.rs`.
