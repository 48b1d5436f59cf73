# Marks and rounds

The starting design gave the rules of healing and left their shape open. The choices below were made by reasoning, before
anything could run; the measurements came afterwards, on a machine that others were loading (load 50 to 170 on 32 cores).

## Marks belong to disks

A crash marks a disk in each of its hundred or more partitions, and a map may have 400,000.

| Where the marks live | A crash changes | Why not |
|---|---|---|
| Flags on each partition's members | 100 partitions, each a copied chunk of the shared vector | A blackout of 12,000 disks copies gigabytes on every node. |
| Epochs on each member, compared with the disk's | one disk | Three more epochs for each member: about 70 MB a map. |
| **Sets of partitions on each disk** | one disk | Chosen. The sets are empty on a healthy disk. |

A partition's epoch is then the highest of its own and its disks', so fencing a disk is one assignment too.

## One behind record for a whole outage

In the design a record names an epoch. But the dead disk's peers go on changing epochs, and each change would need a new record
from a coordinator, with puts waiting for it. What makes an old record unsafe is only a round that may clear it. So only the
marked disk's own round clears it, and the record holds until that begins. A dead disk begins none: in the log of a killed node
under load there is one delta for each of its disks, and no more.

The price is that one missed write marks all of a disk's partitions. That widens the case in which a survivor cannot be promoted.

## Rounds only pull

With one owner a round has one progress, one failure and one record, and a rebuild, a catch-up and the agreement on a floor are
the same code. The floor costs three rounds where a symmetric one would cost one, and in return needs no "very next epoch": it is
the least of three numbers. Promotion is a round with no sources, so that the survivor itself vouches, after a flush. Had the
controller promoted it, a survivor that had crashed and not yet reopened would have looked clean.

## A round should cost what was missed

Keys do not sort by partition, so listing one slice is a pass over the whole index, on each of a disk's 200 peers. Digests alone
cut the traffic but not the pass. Each disk therefore keeps its last 32,000 to 64,000 written keys, packed in two buffers, and
offers those first. In the test, a disk that missed 5 of 63 keys makes 5 copies and no pass. After a blackout the buffers are
empty and the pass is made.

## A stamp, not the store's count of openings

An old disk that is opened twice shows as many openings as the map expects. The stamp is raised only after the disk has been
judged current, and also before each round's record, so it covers "lacks the round behind the floor" as well.

## A timeout or a failed write does not lose a disk

Both were first thought of as losses. But a loss is for ever, and the cause may be shared: one full file system fails every
sparse disk file at once. So there is a weaker state, *given up*, which starts the rebuild and keeps the trust. A failed disk is
lost only if its partitions have two sound members without it.

## Healing times

`cairn dev --faults`, 3 nodes of 2 disks, 20,000 thumbnails, 2,000 requests a second through another node, development
profile. Seconds from the restart until `/health/whole`, in two runs:

| | Load 50 | Load 99 |
|---|---|---|
| Killed for 3 s (twice) | 0.2, 0.6 | 0.6, 0.8 |
| Paused for 3 s | 8.6 | 0.2 |
| One disk wiped | 2.4 | 8.4 |
| A node's disks wiped | 2.7 | 8.5 |
| A disk rolled back | 2.5 | 3.1 |
| Two nodes wiped, no load | 2.5 | 5.9 |

No request failed in the first run; the second's report was not kept. The 8.6 s did not recur in six more pauses (0.1 to 0.6 s) and
is not explained. The slow rebuilds fit the throttle's floor of 10 MiB/s, which cannot tell its own effect from a busy machine's.

## What does not scale yet

Every node appends to the registry by compare-and-swap. In simulation (`examples/cold_start.rs`, 12 disks a node, 10 partitions a
disk, up to 4 ms a message):

| Nodes | First start | Whole after a blackout | Deltas, conflicts in the blackout |
|---|---|---|---|
| 30 | 0.9 s | 2.6 s | 308, 899 |
| 150 | 2.9 s | 11.9 s | 1,731, 10,776 |
| 400 | 5.2 s | not finished | |

That is linear, at about 150 deltas a second, so 1,000 nodes would need over a minute. The guess was that disks merge in pairs
while the third is still opening, and then have to sync again. Making them wait a second for it changed nothing (10.6 s, 1,829
deltas) and was taken out. The next thing to try is to hand a change that keeps losing to the controller, to be batched there.

## An old disk with the last copy

On three nodes, with two disks old and the survivor behind, the partition needs the old disks' places to take writes again. At first an old disk that had anything
which the survivor lacked was kept, and the partition refused puts until an operator accepted the survivor, which then erased that last copy after all.

We weighed filling only one of the two lost seats. That would take writes in two copies, but not when both old disks have the object, which is the usual case. So the old disk now hands over
what it has. That is safe because nothing is concluded from it: no mark is cleared, the partition falls into doubt as before, and the handover is fenced like any write, so it cannot land after an operator
has accepted the survivor. A version from below the floor that the survivor lacks is not handed over, since its tombstone may have been dropped. It needed a request of its own, because a commit from
before the seal is refused.
