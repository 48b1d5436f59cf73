# The registry cannot be rebuilt if two histories gave one node different ids

Kind: hang or crash. Status: fixed. Found by: the simulator's random runs.

## How it showed

Two runs of `forks` in 2,934 were stuck with "node n5 does not answer; start it, or say that it is gone for good", though that node was running.

## Cause

It came with [the fix that names the callee in every call](calls-do-not-name-their-callee.md). A node had joined, and then joined a restored registry again, under another id.
The rebuild asked it by the first id, and it refused.

## Fix

The two questions of a rebuild pass that check. The first carries the node's name, and any other node refuses it. The second is safe at any node, which asks all the others again before it acts.
Equally good maps are ranked by name, so that two nodes cannot each defer to the other (reasoned).

## Test

`a_node_that_got_two_ids_in_two_histories_does_not_hold_up_the_rebuild`, in `crates/sim/tests/cluster/restored.rs`.

## Cost

One question has a name in it.

Attacked: only read, for a rebuild by the wrong node and for nodes that defer to each other. Nothing was found.
