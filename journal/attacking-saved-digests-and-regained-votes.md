# Attacking saved digests, regained votes and batches

An independent check read these changes, staged scenes against them, and ran them on real processes. It found no loss and no wrong answer, and one way for healing to stop.

## A maintenance that never ended

The controller ended a [maintenance](planned-work.md) by two or more clocks. One that reaches the registry and no peer keeps its lease, and has only its own. So no maintenance ended, not even its own, and such a node was never given up.
A scene about wrong clocks met this on one seed of six, in which the node that was cut off happened to be the controller.

| Option | Verdict |
|---|---|
| Such a controller resigns | It changes every election, and all would resign when most nodes are down. |
| **It goes by its own clock** | Built. If that clock is also ahead, a rebuild begins no sooner than it would have with no maintenance. |

With only two clocks in reach, a wrong one still prolongs a maintenance by its error. That was read, and not run.

## What held

| Attack | How |
|---|---|
| [Saved digests](passes-over-the-index.md) drift from the index | A scene: twelve crashes, stops and roll-backs amid writes. The digests then equal those of peers that never restarted. |
| A disk votes with a rotten leaf that it has not read | A scene. It does vote. No key is denied, and the disk is replaced once the leaf is read. |
| [A full disk votes](a-vote-for-a-full-disk.md) after a restore that nothing shows | A scene. It has no vote while a peer is behind, and none at all if the restore is noticed. |
| A failed drive turns blank or foreign, with no leave to format it | A scene. The members do not wait for it. |
| Batches, lengthened pages, gets without the joiner, the flash cache | Real processes, below. |
| `SealIdle`, shared confirmations, etcd writes and commits that are sent twice, the search for tombstones, shedding, swaps and reliefs, and [seven earlier fixes](fresh-seeds-after-three-features-met.md) | Only read. |

Five nodes of three disks ran for 200 s with a grouped bucket, 18 power cuts, pauses, and a drain that was taken back. Flash caches had bytes overwritten, and were swapped for older ones and for other nodes'.
Six clients checked each answer against a model: 25,699 puts, 16,507 gets, 2,107 pages of listings, and 35,846 keys deleted in batches. None was wrong, and the cluster ended whole.
The logs show 42 restored digests, 3,170 lengthenings, 5 repairs in bulk, 218 gets without the joiner and 18 batches answered in part. That was one run, without versions.

The scenes on digests and votes fail on all 24 seeds if replay forgets a replaced tombstone, or the map leaves out its conditions on marks.

**A vote without catching up.** `RegainVote` is refused for a disk that is known to be old or empty. One that was restored so recently that nothing shows it does get its vote, if it is full. Both peers then have every write, so no answer is wrong. [That has since been ended](a-vote-for-a-full-disk.md#only-where-nothing-is-ever-restored), and the scene now demands that it does not vote.

**Summaries leak no room.** With `summary_ratio` at 0 there is no bound, and an emptied store rightly kept a summary that nobody had taken over. With any other ratio an empty index keeps none.
Each checkpoint frees the last one's, which a test now holds over 100 openings, against a disk with no summaries.
Its first draft showed 66 extents more in use, which looked like the leak. Crashes had cut every compaction short, each tiny run kept an extent, and the draft counted before the last compaction had freed them.

**What is left.** A digest that a fault in memory has spoilt now outlasts restarts, until the next split. It costs listings in each round, and nothing reports it. [A scrub now corrects it](recounting-digests.md).

## Changed tests and oracles

| Change | As strict? |
|---|---|
| The checker of versions takes more steps at once | Yes. Each goes through the same test of a legal step, so it can only reject more. |
| The store's oracle counts every extent of a hit | The rule is the same. It now also takes each extent of a joined write out of the index, or into it. |
| `still_awaits_a_member` ignores some marks | Looser, and sound. Under such a map nothing could show the write, and each caller also demands that no answer named it. |
| `bad_input` sets the download timeout to 20 s | Yes, for the mechanism. No test holds the default of 300 s. |
| The full disk's vote: it is emptied after the assertions | The assertions are the same. But the case of a few deletes no longer showed that a full disk ends whole, so only the other is emptied now. |
| A cycle of seals takes under three deltas for each disk | It is new, and tells the designs apart: 294 deltas with common times, 908 without, and a limit of 432. |
| A survivor that crashes: keys with no other member left are not demanded | It demands all that the check was written for, and the lone keys of the other two nodes. [The proof](a-survivor-that-crashes.md) holds. It does not demand the remaining keys after a peer's return, which the scene does. |
| Three rounds of a listing in place of five; pages counted inside batches; `known_issue_` tests made plain | Yes, or stricter. |
