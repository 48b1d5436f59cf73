# Keeping the last copy

## The problem

A review of commit 8f6f3dc attacked real processes from outside. It made Cairn format disks that held the only copies of acknowledged objects, with no
operator involved: 3 to 8% of all objects in one case, and all 1,500 after a restore from backup. One flipped bit in the last commit of two disks turned 2,000
of 2,000 keys into errors. Ten minutes of a full file system lost intact disks for good. A timeout let a disk that had gone back merge with one that was behind.

These were not separate bugs. The design had three habits:

- **It treated a disk that lacks anything as a disk that has nothing.** An old disk was lost, and then erased.
- **It erased on the word of the map.** "Two members vote" stood in for "two members have this object".
- **It let a timer stand in for knowledge.** A member that had been away for ten minutes counted as if it had no data.

The simulator passed throughout, because its oracle excused exactly these outcomes. [Its own entry](an-oracle-that-knows-the-truth.md) says how.

## What was chosen

**An old disk stays a member.** It gets a third mark, *rolled back*, loses its vote, and catches up in an ordinary round. Nothing is formatted.

**One question decides what a round proves:** did a disk take part that must have every write? That replaced four grades (promoted, merged, caught up,
synced), the `promoted` flag and the separate `voteless` set. A lone survivor needs no special step any more: new disks take the empty seats and have a round with it.

**Every seat flushes, or is on record.** Receipts are gone. That is what makes a survivor that merely crashed as good as one that did not.

**Forgetting is preceded by a hand-over,** key by key, both for a partition that a disk has left and for a lost disk. The same look-ups find the deleted
values of a disk that went back past a floor.

## Options that were weighed

| Question | Option | Outcome |
|---|---|---|
| When may a disk be erased? | Stricter marks, as before | No. The review's case of a cancelled move has no mark that could show it. |
| | Look each key up at the members | Chosen. After an ordinary move every look-up succeeds, in batches of a page. |
| A disk that went back past a floor | Erase it, as it may hold deleted values | No. If all three came from one backup, that erases everything. |
| | Hide its keys until it has checked them against a settled member; lower the floor if there is none | Chosen. |
| How does a get know that a version is on every seat? | Always ask the third | Costs a vote for every get. |
| | Trust the floor only | Covers nothing younger than about twenty minutes. |
| | The floor, and a table of fingerprints in each node | Chosen. [What it costs](what-safety-costs.md). |
| Two members crashed, the third away | Wait for the third, always | No. After a site's power cut, every partition of a machine that stays down would be unavailable. |
| | Merge, if neither is behind | Chosen. See below. |

## What went wrong on the way

- **I expected the rule about old disks to be needed for one old disk.** It is not, any more. Three scenes that used to fail without it now pass, because
  a single unnoticed roll-back is survived by the rule about rounds alone. They now leave out that rule instead.
- **Marking a whole disk as behind was harmful where a peer was already down.** No write there can do without the disk, so the mark is needless, and it
  makes a crash of the last peer wait for the dead one. An outage now marks only the partitions whose other members are well.
- **No longer losing a failed disk stalled its rebuild,** in 8 of 12 seeds of the scene with a full disk. I blamed the new marks, and the trace showed none. The
  planner estimates the size of a partition from each disk's last report, divided by its seats. A given-up disk keeps its report while it loses its seats,
  so the estimate grew until nothing seemed to fit. Lost disks had been left out of the sum, and given-up ones are now too.
- **A get returned the wrong bytes in the first version,** found by the simulator within 1,000 seeds. While it waited for the third member, a late answer with a
  newer version replaced the bytes that it had chosen.
- **Handing over a failed put can undo a conditional write,** which sorts next to the version that it replaced. The hand-over now passes over those.

## What a reviewer broke afterwards

Somebody who had not written the code read it for ways to break it, and staged each. Every scene below failed on all 24 of its seeds. Each needs three or
four events on one key in one order, and the random runs had not produced them.

| What happened | The mistake | The cure |
|---|---|---|
| A deleted object came back from a member that was rolled back past the floor, and in a second scene from a lost disk. | Any entry at one settled member was taken to mean that the key was alive. It was a failed put that only this member had. | Only the very same version counts. |
| A failed put undid a conditional write. | Each member was judged by itself, so the one that had missed the conditional write was given the put. | One member's conditional write stops the hand-over to all. |
| A last copy was forgotten while its disk's reads failed for ten seconds. | Four failed reads marked it damaged, and damaged entries were let go. | A get checks that the rest of the disk can be read, as sweeps do, and a hand-over believes only a read that it has just tried. |
| Accepting survivors lost a write that a joining disk had. | Only a loss cancelled the move, and two roll-backs are none. | Doubt cancels it. |
| The same, with a lost disk that still sat in its node. | It had been redundant once, and was never looked at again. | Accepting has it hand over again. |

## A former member is a witness too

Three runs of 1.8 million had one shape. A move ended, the disk that left still had a write, and then every member lost or lacked it: one on record, one
by being behind or on record too, and one unnoticed. The last was believed, because every member had taken part in its round. The rule had been written as "hear every
disk that may have a copy", and the list had joiners but not the disk that they replace. The model could have shown it, but needs four faults, and its searches stop at three.

| Option | Outcome |
|---|---|
| Wait for former members that are within reach, where one member stands alone | Passed one of the three seeds. A former member may be away, and the silent member need not be the only one without a record. |
| Always wait for them, as for former joiners | Not built. Every failed disk is a former member until somebody declares it lost, so after a rebuild of the registry, when all members are marked, hundreds of healthy partitions would give errors. |
| Wait for them once a member is known to have lost its writes | Chosen. Until then each write is on two members, and one silent loss cannot hide it. It needs no new state, as the map already lists what each disk has left over. |

## A hand-over goes out of date

A disk asked the members, and erased on their word some time later: after the rest of a page of keys, or after its successor's id had been ratified, which can take any time. The
members could be lost in between, on record. The oracle had let that pass, as it asked only whether a member had held the key at some time since the disk left. Made stricter, it
failed about 8 runs of 930,000.

| Option | Outcome |
|---|---|
| Erase only after a conditional change to the map | Not built. The change and the erasure are still two steps, so it closes no more than a read does. Keys are forgotten a page at a time, and every node is sent every change. |
| Hand over everything, record that, and forget in a second pass | Not built. It moves the look-up further from the erasure, by as long as a pass takes. |
| Read the map from the registry as the last step | Chosen. It is the condition on which a round is recorded, nearly: no member has been lost or has opened again. A change of seats alone does not count, or a lost disk would hand over again and again while its partitions are rebuilt. |

The same question, "may the members have lost something since?", replaced two special cases. It also closed a hole that no seed had shown: a lost disk that had handed over was
asked again only for a doubt, and not when a member had crashed since and was about to be believed.

A member's word can go out of date without the map, too. In one run the only member listed a copy as sound, another disk's read then found it rotten, and the check that follows passed over it because it was known
to be damaged. A hand-over now gives its copy again whenever that check meets damage.

No design closes the time between that read and the flush, so the oracle now holds a disk to the losses that were on record when it asked. It takes that moment from the node. A node that does not ask is
held to every loss, and the scenes in `erasing.rs` check the outcome themselves.

Three other runs had a disk that was rolled back drop an old value, because a member had a later one, and that member was rolled back in turn. In one the member's loss was on record a quarter of a
second before, and the read of the map now sees it. In the others the member went back 1 and 6 ms before the flush. Asking two members would not help, as only one had not gone back already. Copying the later value in place of forgetting
would, but a disk that is full could then never show its keys again, and all that it would save is a value which an acknowledged write had replaced. So the oracle was corrected.

## Two disks that lose their last flush

Two members come back from a power cut without a write that they had flushed, and with no record of it in their folders or the registry. The third, which
has the write, is away. To the cluster this is the same state as a power cut one second earlier, in which it must serve, and so it gives a wrong answer. One such
node alone never does. I first filed this under the third limit, since each node is exactly as it was at a moment after its last report. An independent reading
did not accept that, and it is right: two flipped bits and a power cut turn nobody back. There were two cures, and the second [has since been built](noting-each-flush.md):

| Cure | Price |
|---|---|
| Two members that crashed never merge while the third is away | After a site's power cut, every partition of a machine that stays down gives errors until an operator declares it lost. An existing fault test demands service there. |
| A node flushes its note of a disk's flush count before it acknowledges | A second flush on the path of every write, shared by a node's disks. It would leave only two whole machines that are turned back. |

The price of the rule about timers is real too. If one member is behind, another crashes and the third stays away, the partition gives errors until an
operator declares the third lost. It used to serve after ten minutes, and could be wrong.

## A machine that is turned back with its memory

Comparing counts at each report left up to a second in which such a machine could form a read quorum with a member that is behind. Closing that by taking
the vote from members that are behind would have made a partition unavailable whenever two are briefly behind at once. So a read prefers a quorum that
rests on no single machine, and if the third member is away, the machine that it does rest on first reads its last report from the registry. Readers that
arrive together share one reading. What is left needs the member that is behind to be cut off from the registry too, and never to have heard of its own
record: then both live in one consistent past.

**Without a clock, that can be cured only by a price on every read.** Let A be saved at some moment, C be cut off, A and B flush a put, and A be turned back. Only B and the registry
now know of the put. A, C and a coordinator that is cut off with them are exactly as they could have been in a healthy cluster in which no put was made. So nothing that C has seen of A helps.
Any read that is answered by two members alone is open to this, including the ordinary get of a healthy cluster. To be safe, every read and every reservation must hear the third member or the registry after it began.

We tried that: ask all three at once, and if one does not answer, have both others check their last reports. It is about ten lines, and a staged read then failed as it should. It was not kept.

| Price | How we know |
|---|---|
| A third vote for every get, and a third reservation for every put | The votes alone [cost `thumbnails` 5 to 9%](what-safety-costs.md#where-it-goes). |
| While a node is away, every read of its partitions waits for the registry, and fails if that is down too | By construction. No promise forbids it. |
| A read must then honour the highest of three answers | 18 tests failed. Some only count calls, but at least six are about a failed put that has rotted on one member, which must not cost the value before it. We did not trace them. |

A cheaper form would ask the third member's node only for its epoch, with one question shared by all the reads that are waiting, as Raft's ReadIndex does. It would keep the second price. It has not been built.
[A form of the cure was kept after all](hearing-the-third-member.md).

My first version of that check still gave two or three old values in each of the audit's runs with a real virtual machine. A read had its vote before the node
found itself out, and its check came just after, when the disk had been closed and so was no longer compared. The check now names the disk, which must have served
without a break since the vote.
