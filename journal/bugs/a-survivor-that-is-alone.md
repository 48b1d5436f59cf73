# A last disk serves nothing until the other two are declared lost

Kind: hang or crash. Status: open. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

On real processes, two nodes of five died. All 143 keys that were on both gave 503 a minute later. After `declare-lost` all were served. No answer was wrong.

## Cause

A read needs two members. One cannot tell dead peers from peers that are cut off and go on without it.

## Why it cannot be fixed while P5 holds

[P5](../../docs/promises.md) says that no read is answered with fewer than two of a key's disks in reach. This bug is that no read is answered with one in reach. So any fix breaks P5.

That is more than wording. Take three nodes and a registry, and two runs. In the first, A and B have died. In the second they are well, and C is cut off from both, but not from the registry. The same messages reach C in both, so it
answers in both or in neither. The second is a node with no peer, which the outside check requires to answer no read. In a larger cluster the node that is asked may still have peers, but they hold none of the key, and the same two runs apply.

## Without P5

Dropping P5 would not be enough. A member that has no mark, in a map that is read from the registry after it has answered, has every acknowledged write. But take two more runs, in which C has flushed *v* over *u*.

1. A and B flush *v* too, and it is acknowledged. They die, and so does the coordinator, before any further message.
2. *v* reaches only C, and its coordinator dies. A and B are cut off from C and from the node that is asked.

C and the registry are the same in both. An answer of *u* is stale in the first. An answer of *v* is undone in the second, when A and B serve *u* afterwards. To stop them, C would have to take their votes away for being silent,
and *v* would be a value that was shown and has one copy.

So only a version that C knows to be committed could be served. For that to cover every acknowledged put, each would need a third round trip before its answer. Versions below the floor need none, but serving those breaks P5 too. Nothing was built.

## Test

`known_issue_a_survivor_that_is_alone_serves_nothing_until_the_others_are_declared_lost`, in `crates/sim/tests/cluster/survivors.rs`.
