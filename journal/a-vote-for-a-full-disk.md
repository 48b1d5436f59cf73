# A vote for a full disk

## The problem

A disk that has crashed has no vote until it finishes a round. A full one cannot copy what it has missed, so it never finished one, and its keys failed as soon as one more node was away.
[Four cures had failed](bugs/deletes-of-absent-keys-fill-the-headroom.md#what-is-left).

## The decision

The vote is withheld because a crash may hide a lost flush, which could leave a write on only one voter. If neither peer has a mark, both have every write. The disk is then like one that never got that write, and such a disk votes.

| Option | Why, or why not |
|---|---|
| A fourth grade of round | Each grade clears all marks, and much code compares grades. |
| A change that swaps the mark *unsynced* for *behind* | A disk that had missed nothing could then no longer stand alone after two losses. |
| **A change that clears *unsynced* only where the disk is behind already** | Built, as `RegainVote`. It adds no mark. |

A disk proposes it only after a round that heard both peers and failed for lack of room. So the round's check that no peer knows a later map has been made.
The map refuses it for a disk that was rolled back or is unvouched, during a move, a doubt or a roll call, and if any member has opened since.

In the model a disk may take this step whenever the map allows it, full or not.

## Only where nothing is ever restored

At first every cluster did this. [An independent check](attacking-saved-digests-and-regained-votes.md) then staged a full disk whose machine was restored so recently that nothing showed it. It got its vote. No answer was wrong, but the rule is that an old disk catches up before it votes.
So a disk proposes the change only under `--never-restored`, where the notes of flushes in `state_dir` show every old disk. Elsewhere it does so only if it lacks nothing but tombstones of keys that it has no entry for.

## What it costs, and what is left

One more kind of change. The disk still lacks the writes that it missed, so [those keys fail](bugs/too-full-to-catch-up.md) with one more node away. If that node goes before the round, the vote stays away.
