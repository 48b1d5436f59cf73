# Machines that are turned back with their memory can serve old values

Kind: wrong answer. Status: open. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

By reasoning, and then in a staged scene. A partition moves to other disks and is written. Its three former members, and the node that a client asks, are
turned back to before the move, memory and all. They serve the old value until one of them reaches the registry.

## Cause

Compare a get at time t with the same get after the four have been turned back to t. They have the same state and exchange the same messages, so they give the same answer.
A lease is no help, as their clocks and timers go back too. Likewise, a registry or a node that is turned back with its memory seems only to have paused.

## Attempts

Only a call to somebody else, on every read, tells the two runs apart, and any other node may have been turned back too. That leaves the registry. So compare a run in which it is down and all nodes are well
with one in which all were turned back and cannot reach it. To refuse in both is to stop serving whenever the registry does, which breaks promise [S](../../docs/promises.md). No fix keeps both promises. [Hearing the third member](../hearing-the-third-member.md) closed the cases in which fewer machines go back.

## With the registry

Only a node that went down together with the registry [waits for the others](a-restored-registry-is-believed.md). A registry that is turned back with its memory keeps its run, so to restored machines it is as if they alone
had lost power. By reasoning, so does an etcd whose keys are put back while it runs. Nodes that are turned back with their memory seem to have run through a restart of the registry.
In each case the nodes in reach have the same bytes as in a run with no restore, in which one machine is dead. To refuse in both is to stop whenever a machine fails for good across a power cut of the nodes, or a restart of the registry. Promise S forbids both.

## Test

`known_issue_former_members_that_are_turned_back_with_their_memory_serve_an_old_value`, in `crates/sim/tests/cluster/registry_runs.rs`. The simulator cannot copy a
process. It cuts the four off at t instead, which leaves them in the same state, and has the partition replaced without them.
`known_issue_a_registry_that_is_turned_back_with_its_memory_is_believed` and `known_issue_nodes_that_are_turned_back_with_their_memory_believe_a_restored_registry` are beside it.

Attacked: the two cases with the registry had no test. Both were staged, and serve the old value.
