# A disk that is too full to catch up gives errors with one node away

Kind: hang or crash. Status: open.

## How it showed

In a scene: one member is full, and the other two take a put. One of those goes away, and gets of that key fail. No answer is wrong.

## Cause

A get shows a value only once two members have it, and the full disk has no room for the copy. It keeps 2% for such copies, which covers a few.

## Attempts

None. Refusing such puts would let one full disk stop the writes of all its partitions. Showing a value that one reachable disk has would need proof that it was acknowledged. Moving seats off a disk by its real fill would shorten the time at risk.

## Test

`known_issue_a_disk_that_is_too_full_to_catch_up_gives_errors_with_one_node_away`, in `crates/sim/tests/cluster/full_disks.rs`.
