# Histories that have both written are not merged

**The problem.** A cluster goes on from a backup, and a disk of the lost history returns. [Leaps](bugs/a-lost-history-outranks-later-puts.md) were meant to sort the new writes above the old.
Two scenes lost a later put all the same, and that entry proves that no order is right in every run. An earlier study left a third case, with no test: the registry goes back with its memory, so nothing leaps.
Its scene was written first. It lost the later put on 24 seeds of 24, both when the lost history had leapt and when it had not.

## Options

Only the last was built. The first was tried by that study, and the rest fell to reasoning.

| | Why not |
|---|---|
| An id for each leap and rebuild, listed on each disk | A registry that goes back with its memory draws none. |
| The same, and a leap whenever a disk gets its vote back while a member is away | Among 1,800 disks one is always away, so each restart would leap, fence everything and wait for a majority. |
| Close any disk whose last map is not the registry's | After a plain restore of etcd, [two histories](two-histories.md) may serve different partitions. Those merge rightly today. |
| A vow for each partition on each disk | Every path that copies a write must pass the vow on. And two vows are only two digests: neither shows whether it came from the other. |
| Dispute single keys | It must be right about floors, claims and uploads across two histories, and that is where data has been lost before. |
| **A timeline on each disk, and the births of its keys** | Chosen. |

## The rule

A version already says in which epoch it was born. So a disk needs no vow for each partition, only enough to find where its history parted from another. That is its *timeline* (`map/src/timeline.rs`):

- the digests of its last 32,768 epochs, which give the exact epoch;
- its last 4,096 epochs in which any disk opened, with their digests. A machine that is restored from an image must open its disks, and openings are rare, so these reach much further back;
- every span that a leap or a rebuild skipped. These are the study's ids, and need nothing random.

Two histories can meet only under a rebuilt map. So every disk opens again after a rebuild, goes through its index once, and proposes its timeline with the last birth in each partition.
A settled floor stands in for the tombstones under it. The map refuses a disk that has a write from after the parting in a partition where the other side has one too (`map/src/divergence.rs`).
That disk has *diverged*. It stays closed, hands over nothing, and the partitions that it has keys of are put in doubt. Nothing else happens until an operator declares it lost, so the choice of sides can still be reversed.

While the vows hold, a partition is written in one history at most, so no disk diverges. [An independent check](attacking-histories.md) found exceptions.

A disk that misses the roll call cannot be compared with what has been written since. It diverges if it has writes that follow an opening or a leap which no admitted disk knows of.
Another rebuild then compares it exactly, and admits it if the others have not written.

## Wrong guesses

- **That a lost history which has not leapt may still be merged below one that has**, as it was until now. Its mirror image has the same bytes: the leap came first, and the registry then went back with its memory. So both give the error.
  This costs something real. Objects that only the lost history had no longer come back by themselves, and must be put back from an export.
- **That `best_map` should refuse two sides.** The nodes' maps do not show what was written, and the returning node's folder may have gone back. The disks of the side whose map was not chosen wait a little, so that the other side comes first.
- **That a rebuilt map needs no older digests.** A second rebuild then took both sides for its own past, and merged them. The scene in which the operator changes sides found that.
- **That 4,096 notes are nothing.** They filled the simulator's disks of 1.5 MB. Small disks now keep fewer.
- **That a diverged drive could stay open for a second try.** On real processes `check-disk` then found it in use.
- **That a diverged disk should make any `rebuild-registry` go through.** A scene that repeated the command rebuilt without end. Now only `--without` does, or a disk that was merely late.
- **That a disk which misses the roll call may be merged, as the rebuilt history sorts above it.** That history may be the earlier one, restored once more.

## What stays

The leaps. They still order the writes of disks that have no timeline yet, and their epochs are what tells old histories apart.

**If the members go back with their memory too, no store can tell in general.** Let C be on record as behind at the snapshot. In one run A and B take a put, C catches up and takes a second put after a seal, and then A and B go back to just after the first put.
In the other, the second put comes first. A and B then go back to before it, and take the first put under the map of the snapshot, which needs no change. C has only the second put in both runs, and A and B only the first.
But for the clocks, all bytes are the same. An error in both would be an error whenever a member is found to have missed a write.
That is one of the [known limits](bugs/machines-turned-back-with-their-memory.md). Where such a history does change the map before it writes, its digests give it away.

## Cost

- A disk's vow is now raised with its first write in each new epoch of a partition, and no longer only after an opening or with a member excused. That is two or three small records beside the write.
- Up to 8,192 such records on each disk, written at once when it first opens under this release.
- After a rebuild each disk opens again, and goes through its index once more before it serves.
- The map keeps 4,096 openings. After a rebuild it also keeps a timeline, and one epoch for each partition.

With three real nodes and one object, the disk was reported as diverged 0.2 s after `rebuild-registry`. The pass over the index has not been timed on a large disk.

No disk diverged in any random run: about 14,000 of `cluster`, 1,500 of `forks`, 1,000 of `restores` and 2,000 of `swarm`, on successive versions of the change.
So those show that innocent runs are spared, and only the scenes in `two_histories.rs` show that guilty ones are caught.
