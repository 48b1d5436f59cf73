# A hung disk stalls the hand-over of leftovers, and with it its own rebuild

Kind: hang or crash. Status: fixed. Found by: the independent check of the promises.

## How it showed

On four real processes, 3 times of 3. A node is replaced and returns, so the others have leftovers to hand over. Just then the fourth node's disk hangs. It is given up, but after two minutes
some 200 of 256 partitions still have two copies, and the status asks for another node. With that node killed instead, the rebuild takes 11 s.

## Cause

A pass of the hand-over asked the members that were up when it began. It waited ten seconds for the hung one, anew for each page of keys and each 32 objects. The map hears that partitions
are forgotten only when the pass ends, and until then the disk may not join them. So no disk could take the hung one's seats.

By reading, a round had a smaller form of the fault: it waited for a hung source once in each partition. And a scene showed that a background copy waits out its whole time limit, 50 s, for a source that has gone down meanwhile.
The other passes in `upkeep` leave a peer at its first failure.

## Fix

A hand-over makes no call to a disk that the latest map does not have as up, or that has once kept this pass waiting in vain. Such a call counts as failed. A key still goes only
when two members have it and have read it, and those may now be any two that answer.

A round whose copy goes unanswered probes the source. If that fails too, or finds the disk hung, the round copies nothing more from it and proves nothing by it where something is lacking.
A background copy stops waiting for its source to open the object when the map marks that down.

## Test

The four scenes in `crates/sim/tests/cluster/hung_peers.rs`. Each fails on 24 seeds of 24 without the fix. On real processes the rebuild now ends after 28 s with 6,000 keys, and 52 s with 30,000, on a busy machine.

## Cost

One lost call leaves a member out for the rest of that pass. If two members of a partition are left out, or one that must be heard, the partition waits for the next pass.
A hand-over still waits out the look-ups and reads that are under way when the disk hangs. A copy from a disk that is marked down by mistake starts again. No format or protocol has changed.

Attacked: a second reader found no place where a call that is left out counts as an answer. The first case healed in 28 s again, and 4,745 fresh seeds held.

For the seconds that a healthy hand-over still delays a rebuild, `status` said that no disk was up to take the partitions. That is [mended](wrong-advice-during-a-rebuild.md).
