# Room at 85% full

On twelve disks of 4 GiB, [every run refused some puts as full](no-cliff.md#on-real-processes), and one failed 3,152 requests after a node died.
An independent check of the promises got 507 for a delete and an abort, on disks that were 94% full.

## Why a disk is full when the mean is 85%

- **85% of such a disk is 91% of its capacity**, as the simulated disks report. Puts stop at 98%, so 280 MB are left.
- **Seats are even, but bytes wander.** By arithmetic, a disk's share of `archive` has a standard deviation of about 3% of it, and turns over in minutes. More partitions would not help, as the objects are what differs.
- **Relief had nowhere to go.** A disk over 93% gave seats only to one that stayed within 90%.
- **A completed upload counted three times** for a moment. For 128 MiB that is 10% of the disk.
- **A rebuild went on to 95%**, which leaves 120 MB: less than the largest object.

On disks of 16 TB, only the first and the third matter.

## Shared chunks

The store now counts the owners of each chunk that it has linked, in memory (`store/src/sharing.rs`). Admission and the choice of victims both use that: if only admission did, it would promise garbage that is never collected.
Readers count as owners, as a deleted part is held until its tombstone is durable. After a restart the counts are gone, which errs on the safe side.
To have puts wait out a completion was not built: it would delay a large share of all puts each time.

## A nearly full disk that is away

Puts went on without it only if both others had an eighth free. No disk has that at the planned fill. And a disk just under 96% that went away stopped nothing.

- **Calling 7% ample failed.** Three scenes of three nodes broke: a full disk was left so far behind that it got no vote back, or gets failed with one node away.
- **Kept:** the eighth stays for a member that answers "full". For one that is silent, the others need only not be nearly full themselves, if it still took puts or a fourth node could take its seat.

The cost is that such a disk may return too full to catch up, and must then give seats away. That could already happen to one that left at 95%.

## Deletes that got 507

A delete of an absent key was refused once an eighth of the headroom was used, and an abort at three eighths, *whoever had used it*. Rounds may use half, and on the check's disks of 256 MiB one completion of 5 MiB used all of it.
Now a disk also counts what it has allowed such deletes, and refuses only when that is an eighth, or when three quarters are used.
One run of the check's full profile on the old build did not fail, so which of the two causes it had met is not known. Each has a staged test.

## Rebuilds

The lower limit of this section is **not in the product**, though the relief is. Commit 7bd63bcb has it. It helps only disks under 7 GB, leaves more partitions at two copies, and made
the test of [the known issue](bugs/no-room-after-a-node-returns.md) pass while every real disk still had that issue. What follows describes that commit.

Eleven such disks cannot hold the data of twelve, so the question is only where the rebuild stops. A third copy of old data was weighed against refusing new data.
**A rebuild now leaves 256 MiB for puts, but goes at least to 92%, and at most to 95% as before.** Disks over 7 GB are not affected, nor are partitions that have a second member silent, behind or lost.
Only the planner has this limit. A disk that stopped by itself would stay a joiner, and could then neither give nor take a seat.

A disk over 93% that finds no taker within 90% now gives a seat to one that stays 3 points below it. A change of its fill calls for a new plan.

These are single runs in **simulated time**, on seed 3, with the switches of 5a8fa549 and the 7% that was then dropped. That rig has no multipart uploads. The columns cover the 100 s after a dead node is given up.

    hard-disks --workload archive --nodes 12 --disks 1 --full 85 --age-turnovers 2 --cache-percent 0.5 --flash-percent 8 --no-retries \
        --phase 100x30 --phase 142x40 --phase 142x50 --phase 142x50 --phase 142x50 --kill-in 3 --rebuild-after-seconds 50

| Rebuilds stop at | Gap, and seats given at once | Fullest disk | MB copied | Failed |
|---|---|--:|--:|---|
| 95%, as before | As before | 98% | 1,665 | **246** as full |
| 93% and one seat | 2, 3 | 96% | 1,780 | 0 |
| 93% | 2, 3 | 97% | 1,542 | **27** as overload |
| 93% | 3, 1 | 97% | 1,435 | 0 |
| 93%, and a joiner may take a seat | 3, 2 | 96% | 1,356 | 0 |
| 92% | 3, 2 | 96% | 1,093 | 0 |
| The same on seed 2 | | 95% | 812 | 0 |

All rows kept the latency limits, at 36/93 ms or better. The two changes were not run apart. Kept are 92%, a gap of 3 and one seat at a time.
A gap of 2 moved seats among disks that were all nearly full, and three at once passed a huge partition round 1,775 times. Two at once showed no clear gain.
**The cost is about a third less copied** where small disks lack the room to finish. A rebuild that would have ended between 92 and 95% now leaves some partitions at two copies.

## What is left

- These rows were not run on real processes, where large objects come in parts.
- A disk that does reach 98% still refuses the puts of its partitions, unless both others have an eighth free.
