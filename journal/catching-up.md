# Catching up at a cost that follows what was missed

With 11.7 million objects, a node that had been down for a minute [took 73 s to sync, and stalled the clients of the others](many-objects-and-many-disks.md#a-cluster-with-many-objects).
Reading the round for every way in which it could come to list a whole index, I found five.

| The digests differ because | What happened | Now |
|---|---|---|
| the disk missed more than its source remembers | A source kept 20,000 to 64,000 keys, whatever its size. After those came the newest runs, but a merge buries them in a large one at any moment. | It keeps two bytes of front-coded keys for each entry of its index: 2.6 million of the benchmark's keys at 25 million entries. The last 4,096 are listed first, and then four times as many. |
| the *source* lacks writes | No copying can make them agree, so the disk listed the whole index and found nothing. | The disk lists its own latest writes too, and asks the source about them. What it has more is its surplus, which it takes off its digests. |
| a write that was never acknowledged is on one disk | The same, in every later round of that disk until the weekly scrub. | A round that finds a surplus against an unmarked peer tells it, and the peer pulls. |
| each disk drops tombstones in its own time | For up to five minutes after a floor rose, nearly every slice differed. With deletes in the load that is much of the time. I found this by reading, and never saw it. | Digests are kept apart for the tombstones of each epoch, and those below the floor are left out. |
| the cluster is large | The newest runs were tried only if the *shared* partitions had 131,000 entries or more. Two of 1,800 disks share one or two. | The depth is judged by the whole index. |

## Why a surplus proves anything

A slice's digest is a sum with one term for each key and version. The disk subtracts, for each key in which it was seen to be ahead, its own term, and adds the
source's. If the sums then agree, each of the source's entries is one that the disk has too, or one that it has outdone. No snapshot is needed: a key that changed between
the lookup and the comparison leaves a term over, and the slice stays open. So the digests are still the only proof, and listings still only hints.

## What else I weighed

These were by reasoning alone; only the design above was built.

- **A cursor into each peer's log**, with no digests, costs the least. But it would be a second proof, which rot, a rolled-back disk and a split must each be shown not to fool.
- **Invertible Bloom tables** give the difference in both directions in one exchange. They must be sized beforehand, for each partition, and a minute's absence is a difference of hundreds of thousands.
- **Keeping merges away from the newest runs** bounds how deep a recent write lies, and survives a restart. It costs every lookup more runs, and still lists 16 times what was missed.
- **Pushing** a surplus within the round would make the round depend on the source having room.

## What went wrong on the way

**The first run was no better for clients.** At 25 million objects and 30,000 operations a second through two nodes, 14% of requests failed, and the node was not synced after 45 s.
Two of the causes had nothing to do with rounds.

- Requests failed for ten seconds while the third node was still down. I took that for a large merge, without proof: a walk of the index gave up the store's lock between slices, but took it again
  at once. A put is left for the lock's holder, but a get waits for it three times, and holds up a thread meanwhile. Walks now go in eighths, with rests, while there are readers.
- The returning node took 14 s to read its index, because two walks each loaded every leaf, one for the cache and one for the digests. It had begun its round before that, which ends its excuse, so that
  writes waited for it while it was at its slowest. Now there is one walk, and the round begins after it.

**I paced listings by the time that a page took.** On a crowded machine that is mostly waiting, for the lock or a processor, so listings rested for longest when they had done least. A disk now gives a page every 300 µs.

**I cut that run short, and restarted the sources.** That left one disk lacking old writes that nobody remembered, in 10,331 slices, under a fill that saturated the nodes on a machine with a load of 150.
This is the worst case, and it is slow: that disk needed 13 minutes after its last restart, half of them for listings that did not reach back far enough. Meanwhile its peers' rounds with it were long too, so what they missed during one round was old by the next.
Sifting keys before their entries are decoded came from a profile of that.

One case is left. A surplus that is older than a quarter of the index is not found, so the peer is not told of it. Each round of the disk that has it then costs a whole pass, until the peer has a round or a scrub of its own.

[The runs at 50 million objects](many-objects-and-many-disks.md#fifty-million) have the times. The counts are held by `crates/sim/tests/cluster/catching_up.rs`: among 600 keys, no page of a whole pass and at most 48 lookups for each key of difference, in either direction.
