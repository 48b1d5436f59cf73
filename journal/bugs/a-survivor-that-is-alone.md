# A last disk serves nothing until the other two are declared lost

Kind: hang or crash. Status: partly fixed. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

On real processes, two nodes of five died. All 143 keys that were on both gave 503 a minute later. After `declare-lost` all were served. No answer was wrong.

## Cause

A read needed two members. One cannot tell dead peers from peers that are cut off and go on without it.

This entry used to say that it could not be fixed, as [P5](../../docs/promises.md) forbade any read with one disk in reach. That clause was the project's own. The user's requirements forbid only writes, and ask that such an object stay readable.

## Fix

A member with no mark answers alone, with absence or with a version that is known to be committed, if the registry confirms it afterwards. P5 now says so. [The design](../one-copy-stays-readable.md).

From feature level 3, a disk that is left alone also asks every node which of its unsettled writes that has acknowledged or shown (`anti_entropy/last_writes.rs`). A lone read through such a node already took its word, and a version that is committed stays so.
The calls share settling's budget of four a second for each disk, and no request waits for them. The tests are `a_survivor_serves_a_put_that_had_no_time_to_settle_if_its_coordinator_runs` and `a_survivor_does_not_settle_a_failed_put_by_asking_its_coordinator`.

## What is left

**The last writes before the other two went.** Take two runs, in which C has flushed *v* over *u*.

1. A and B flush *v* too, and it is acknowledged. They die, and so does the coordinator, before any further message.
2. *v* reaches only C, and its coordinator dies. A and B are cut off from C and from the node that is asked.

C and the registry are the same in both. An answer of *u* is stale in the first. An answer of *v* is undone in the second, when A and B serve *u* afterwards. So the key gives an error, however long one waits,
and so does a listing that reaches it. So it is if the coordinator has restarted, or other keys have taken the place of *v* in its table.

**A survivor that crashes** has no vote until a round, as it may have lost its last flush unnoticed. [That cannot be avoided](../a-survivor-that-crashes.md). A clean stop is fine.

**A registry that restarts** while a node is dead is not vouched for, and may have been restored to before a mark. `trust-registry` lets the reads go on, and `status` says so.

## Test

`crates/sim/tests/cluster/losses/lone_members.rs`, and the finale of every random run. What is left has `known_issue_a_survivor_does_not_serve_an_unsettled_put_whose_coordinator_has_died_too`.
