# A failed put whose only copy rots

A round must finish even if some object has no good copy, or one bad sector would keep a partition from healing for ever. The first answer
was to copy "this version, bytes lost", so that the key reads as an error and never as an older value.

Review found that this destroys good data with a single disk fault. Let v1 be acknowledged and intact on B and C. A put of v2 reaches only A,
and fails. It rots there. The next round carries "v2, lost" to B and C, which keep the higher version, and v1 is gone. The simulator had not
shown it: it needs rot on the one sector between a failed put and the next round.

All options were weighed by reasoning alone.

| | Why not |
|---|---|
| Never pass a loss on | If v2 *was* acknowledged and its other holder is lost, the key silently goes back to v1. |
| A forgets v2, then copies v1 | In between, A votes "absent". And "no version ever goes back" is the invariant that the checks of rebuilding rest on. |
| Read v1 and put it again | Not atomic: it could overwrite a concurrent put. |
| Write v1's bytes one *step* above v2 | v2's commit may still be on its way to B and C, and would be acknowledged and then undone. |

The last is right once that commit can no longer arrive, and the seal, which was made for dropping tombstones, guarantees exactly that. So the
members are asked first. If two lack v2, or one with no mark against it does, v2 was never acknowledged: rounds pass over it, and A seals the
partition and voids it. Otherwise the loss is real, and is passed on. Both outcomes have a test.

The price is that the seal refuses the few commits in flight on that partition, with a 503. One case stays ambiguous and is resolved toward the
error: the second member is gone for good and the third has crashed or is behind. At first the loss was then written over the last good copy
of v1. Now v1's chunks are first linked to a second key in the same partition, which rounds copy like any other and a "possibly stale" get reads.
Leaving v1 in place on one member was the other way; but that member would count as synced, and could be promoted and serve v1 as current.

## A witness that had forgotten

"If two lack v2, it was never acknowledged" was wrong, and seed 73473 showed it, once in about 215,000 runs. C was down, and A and B
acknowledged v2. B then lost power and came back without its last flushes, too few for its report to tell. A's copy rotted. B and C both lacked
v2, so A voided it, and a get returned v1.

We left this open for a while, because the obvious cure broke a test that we believed in: a failed put rots at A while B and C have crashed.
The three disks are then in exactly the state of seed 73473, and the test demanded v1. One of the two had to give way.

| | Wrong answers | Errors |
|---|---|---|
| Every member is a witness | 1 run in 215,000 | none |
| An unsynced member is a witness unless the third is behind (not built) | Still possible: the third had the put, and crashed before flushing it | fewer |
| **No unsynced member is a witness** | none seen | 2 runs in 20,000 (seeds 856 and 2083) |
| Tell the replicas that a put was acknowledged (not built) | Possible until that news is durable, unless every put waits for a second flush | |

So the error is some twenty times likelier than the wrong answer was, and needs only one bad disk. We chose it all the same. The wrong answer was
silent and destroyed the only trace of v2. The error says what happened, v1 is salvaged, and a get and a put bring it back. The simulator excuses
that error only for a key with a failed put and a member that was unsynced since. It then reads the salvaged value and holds it to the history, so an
acknowledged write that went missing would still show.

## A witness whose answer was older than its standing

One fresh seed in 105,708 (263124105394072) answered "no such key" for an acknowledged put. Two of its three disks had been destroyed, and the survivor's copy had rotted, so the right answer was an error. Of the two new
members, one asked the other, was told that it lacked the put, and then waited 350 ms for the registry. Meanwhile the other copied the loss and finished its round. In the map that came at last it was an unmarked member, and so its
old answer counted as proof that the put had failed. The end of a round begins no epoch, so the check that all answers are of one epoch did not notice. When the survivor was destroyed too, the value before was restored.

The marks have to be read after the answers, to see every record that a member is behind. They must now also have been the same before the question was sent; if not, the census starts again. The replay is identical up to that
census, and then passes. [A scene guards it](bugs/three-fixes-had-no-test.md).

## What lay beneath it

"Rounds pass over it" was wrong too. A round trusts its sources to hold every acknowledged write between them. Let A and B acknowledge v1 while C is
behind, and let a failed v2 replace v1 on A and rot. A round whose sources are A and C passed over v2, found nothing newer on C, and reported success
without v1. Once B had left or died, a get returned the value before v1. No disk had to be lost. An outside review found it by reading. It needs a member that is
behind, a failed put and rot, all on one key, and then a round that leaves out the one good holder; no random run had been reported for it.

The census has already asked every member, so the round now copies the newest entry that any other member has, whether or not that member is among its sources. If that
one is damaged as well, it is passed on as a loss. Two scenes act this out, one for a joining disk and one for a member that catches up. Before the change they gave the old value
in 23 and 19 of 24 seeds.

The other six seeds were stuck, before the change and after it, for a different reason. A's own repair had asked B just as B went away, and a background call waits ten times as long as
a client's. All repairs of a disk run one after another, so they all waited. Such a call now ends as soon as the map says that the disk is lost or has left the partition.

## Can the error be narrowed, now that the third member flushes too?

An acknowledged put is now flushed by every member that is not behind. So if B and C have both crashed, neither is behind, and both lack v2, then v2 either failed or was silently lost by *both*. That is far
less likely than the one silent loss of seed 73473, and I weighed calling it a stray. But the scene in which both lose it leaves the three disks in exactly this state, and A's damaged entry is a record that the put
existed. Where there is a record, the answer must be an error, so it stays one, with v1 salvaged. Only proof that a crash lost nothing would narrow it. A node whose process was killed has that proof in its
notes of flush counts, and one that lost power has not; the map does not tell the two apart.

That was later reversed, since a node now notes each flush before it acknowledges: [two members that have only crashed are witnesses](bugs/rotten-failed-put-after-a-power-cut.md).
