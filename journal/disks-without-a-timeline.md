# Disks without a timeline

**The problem.** After a rebuild, a disk's [timeline](histories-that-both-wrote.md) shows whether its writes may be merged. A disk of 0.1.0 has none, and one whose stamp had rotted was never asked for it.
[Both were merged unchecked](attacking-histories.md#what-is-left), and two scenes lost a later put to them.

## Options

Only the last was built.

| | Why not |
|---|---|
| Read the timeline without the stamp | The stamp, the timeline and the vow are neighbours in the index, so one leaf may have them all. It does nothing for 0.1.0. |
| Refuse every such disk after a rebuild | It also refuses disks that can prove their history. |
| **Look up the digest of the disk's last epoch** | Chosen. A digest covers every change before it, and 0.1.0 kept one in its stamp and its vow. |

## The rule

A disk's history ends at its vow. Without a vow of this release, it ends at the last epoch that its notes show, or at the last birth of its keys if that is later. A birth has no digest.

- The map must have passed that epoch, also for a damaged disk. Until now such a disk handed over without that check.
- If the map was rebuilt since, the disk needs a timeline. If its own is missing, or may have lost a part to rot, it takes that of an admitted history with the same digest, cut off at that epoch. Its writes then go on record like any other's.
- If there is none, and it has any key, it has diverged. The remedy is the usual one: export it, and replace it.

No format, message or rule of the map changed.

## Cost

- One more pass over the index when a disk of 0.1.0 first opens. It was not timed on a large disk.
- **If etcd is lost in the middle of the upgrade, every disk can diverge.** Three real nodes of 0.1.0 made a bucket, took writes and were stopped. With etcd intact, the new build was whole with no operator.
  With etcd wiped and the registry rebuilt, all six disks diverged, in 4 runs of 4. The runbook made the cluster whole and empty, ready for the exports. When 0.1.0 was restarted once after the writes, so that the stamps were the later, no disk diverged (one run).
  Writes from after the last digest look just like those of a lost history that parted there.
- So does a disk of 0.1.0 that has not opened since a rebuild which 0.1.0 made, as that kept no digests. This was found by reading.
- A damaged disk can diverge after a rebuild, and put its partitions in doubt. That happened in 1 of about 7,900 fresh runs of `cluster`. The simulated operator now replaces it.

## Wrong guesses

- That the map which a node has saved covers its own disk's last epoch. On one seed of 24 it was one epoch short, and the disk diverged.
- That the roll call then hung because the other side waited for that disk to open. The others had gone back, and waited to hand over to it. That ends with the operator's `declare-lost`.

## What is left

**The registry goes back with its memory, and the disk has no digest for its last writes.** Let A's last digest be of epoch 10, and its last put be born in epoch 50.
In one run nothing is restored: B and C took a put in epoch 20, and A and B took the other in epoch 50, while C was on record as behind. B was then destroyed, and the map is now at 100.
In the other, A's put came first. B, C and the registry then went back to 10 with no leap, took their put in epoch 20, and went on to 100 by the same changes as in the first run, with B destroyed.
A and C have the same bytes in both, but for the clocks, as only a digest of epoch 50 would differ, and nothing else remembers the lost history. An error in both would be an error in an ordinary upgrade, which had such writes on every disk above,
and whenever one leaf rots on one disk. A restore without memory leaps over epoch 50, and is caught if the clocks are right.
The test is now `a_disk_with_no_timeline_undoes_no_put_if_the_registry_went_back_with_its_memory`. It stages the notes of 0.1.0; the case of rot has no test.

### The proof, for the run of that test

There B is alive, so the two runs above do not cover it. Let A hold put *x* of epoch 50, and B and C hold put *y* of epoch 20. A has crashed, and the map is at 100.

| Run | What happened | The right answer |
|---|---|---|
| 1 | *x* was acknowledged. B, C and the registry went back to 10, and then took *y*. | *y*, or an error |
| 2 | *y* and then *x* were acknowledged. B, C and the registry went back to 30. | *x*, or an error |
| 3 | Nothing was restored. *y* was acknowledged, and *x* had reached only A when that lost power. | *x* or *y*, and no error |

Choose the same changes of the map in all three, and let A's last report be from epoch 10. A's last digest is of epoch 10 too, so once its log has been reclaimed, only clocks could tell the runs apart.
Runs 1 and 2 leave only an error. In run 3, P1 and P6 forbid it: one node lost power, and was then upgraded. So no answer is right in all three, and Cairn keeps the promises of the run with no restore.

An error for disks whose clean stop is not in the map was weighed, and not built. It would close every disk of 0.1.0 that was killed before its upgrade. Nobody else has checked this proof.

[A second reading](reading-the-changed-checks.md) found that it does not cover the test's run, and names a fix to try. [That was built](bugs/a-disk-with-no-timeline-undoes-a-put.md), and mends that run.

## Refusing only what would be presumed

The counters missed a wrong clock, a conditional put and versions. And a rebuild refused every disk of a backup of 0.1.0, though mostly nothing on them conflicts.

| Option | Outcome |
|---|---|
| `raise-level` waits until every disk has opened, and only then is a disk with no timeline refused | Not built. It leaves the wrong answer below that level, and needs a precondition in the map. |
| Refuse a disk that has any write which its peers lack | Not built. Images that were taken one after another always have such writes. |
| Admit a disk after a rebuild only if the map has the digest of its stamp | Built, and passed the scenes. A real backup of 0.1.0 still diverged: that release does not renew the disks' copy of the map when it stops, so two of three stamps lay beyond it. |
| **Refuse it only if the order of two writes to one name would have to be presumed** | Chosen, at every level, where there is no rebuild (`upkeep/disk/unproven.rs`). |

Only writes from after the disk's last digest, and above the floor, are compared. In a bucket with versions, a look-up shows one register, so a member that lacks the write counts as having another.

- **With no rebuild,** the peers are of the registry's history. A write is contested if none has it or a later one, and one has another. So all three runs of the proof above give an error. In run 3 the remedy is the word
  that nothing was restored, which rules out the other two. The run of that proof with no restore gives up P6 for a disk that 0.1.0 did not stop cleanly, or whose timeline has rotted.
- **After a rebuild,** a disk whose last epoch the map does not know still diverges. For a while it was admitted if no member had another write.
  [A late image could then undo a later put](bugs/a-backup-of-0-1-0-diverges.md#a-fix-that-was-unsafe), so that was taken out.

The simulator's oracle now lets a damaged disk diverge with no rebuild too.
