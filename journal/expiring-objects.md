# Expiring objects

## The problem

With versioning, a delete frees nothing. At the example archive's peak, 36,000 deletes a second leave 930 TB a day, so lifecycle rules must delete as fast: 20 names a second for each of
1,800 disks, each with a version and a marker. A delete by id is a claim, of ten round trips and three commits. 1,000 of one name took 37 s on hard disks ([an earlier check](attacking-versions.md)).
And this is the first part of Cairn that deletes acknowledged objects with no client asking.

## Who decides

An earlier study had the outline: an index proposes, and a claim decides. These choices were reasoned about, and the others not built.

| Question | Chosen | Not chosen |
|---|---|---|
| What does the claim check? | That a quorum has exactly the entries which the disk judged. New tags make a new entry, so the claim needs no rule, clock or read of a disk. | Applying the rules again. That is the same logic twice, and a walk over all younger versions for each old one. |
| Since when is a version noncurrent? | Since the date of the nearest version above it that stays. The claim reads that one register, so the order of deletes does not matter and none is quadratic. | Its direct successor, which may go in the same pass. A stored date, which would cost each put a second write. |
| When is a pass due? | After each midnight, as S3 rounds every age up to one. A disk looks 100 times a day. | A stored cursor. What has expired is gone, so a pass that starts again loses little. |
| Tags, which are not in the index | A second job reads them at background priority. | One job: at 15 million objects a disk, a rule with a tag would hold up every trash bin for days. |
| All clocks wrong together | Expiry waits a day after the median has leapt 15 minutes ahead of the steady clock. | Stopping for good, as the study has it. A node that booted with a slow clock would never expire anything. |

### A rule that is removed

Reading the registry before each batch is not enough: a node can be paused after that, and an interrupted claim is finished by whoever finds it. So a change of rules fences every partition and waits for a quorum of
each, as a change of versioning does. A claim names the revision of its rules, and one from other rules is treated like a claim that has rotted: all members are asked what it wrote, and nobody finishes it.

My first version did not fence for a bucket's first rules, as those withdraw nothing. That was wrong, which I saw by reading. A node that had not heard of them would have dropped a claim that was still being committed.

### Many versions in one claim

A claim has a list of further tombstones, which are committed before its own write. So a deleted object and its marker take one claim, and the object never shows between the two.
Leaving those tombstones to the first proposer alone would have been simpler. But whoever finished the claim would then have deleted the marker and not the object (`Rule::EveryRemovalIsFinished`).

## How it is checked

Twelve `Rule`s each have a scene in `versions/lifecycle/` that fails without it. `crates/spec` has one register for a name, and does not cover this.

`cairn-sim lifecycle` expires objects under the usual faults, with one wrong clock at most. The oracle enters each expiry that the true time allows as a request that is never answered, so the usual checks refuse any other.
It also reads from the drives whether each expired version had an old enough one above it. Its first form entered too many requests, and took minutes over one run in a hundred. It also took a delete of an earlier
null version for one of the present one, and so raised false alarms in about one run of 200.

In its first 1,500 runs it found one fault of the product: a claim with 40 versions was too large for the simulator's extents, and was tried for ever. A claim now fits in a window.
Two more were the oracle's: an object may expire twice, and may be dated ahead. The next 1,500 fresh seeds passed.

One fixed seed (29, at 2dacc4fa) failed the older check of last copies, in a run in which nothing expired. A failed delete marker had missed one member, which had no mark. The disks that had it were then wiped or moved off,
and seconds later that member was marked as behind. The check took that mark to mean that the marker might have been read, though no disk of the partition had ever had it by then. Such a mark no longer counts.

### ceph/s3-tests

Of the 50 lifecycle tests, 32 pass, 3 fail, and 15 skip themselves for want of other storage classes. 29 pass with a day of 10 s. Three tests of `x-amz-expiration` need the real day, as Cairn gives the true date.

| Fails | Why |
|---|---|
| `expiration_tags2`, `expiration_versioned_tags2` | Their filter has an `And` beside another prefix and tag. Amazon allows one of those, and the suite marks both as failing there. |
| `transition_set_invalid_date` | It wants 400 for a transition's date. Every transition gets 501. |
| `delete_marker_expiration`, among the tests of versioning | The marker expires. The test then wants `x-amz-delete-marker: false`, where Amazon's documents leave the header out. |

## What it costs

`hard-disks --workload archive --nodes 6 --disks 1 --like-16tb --age-turnovers 1.5`, in simulated time, at 142 operations a second a disk, of which 21 replace or delete an object. One run each.

| Bucket | Full | Versions and markers expired, a second a disk | p99 of first byte / put, ms | Commits a second a disk |
|---|---|--:|---|--:|
| Unversioned | 85% | | 30 to 34 / 82 to 85 | 21 |
| `--full 80 --trash-day-seconds 20` | 83% | 42, which is all | 30 / 83 | 21 |
| `--full 65 --trash-day-seconds 120`, during a pass | 80 to 82% | 85 to 104 | 32 to 38 / 85 to 90 | 20 |
| The same, between passes | 81 to 86% | 0 | 29 to 38 / 82 to 92 | 20 |

So a pass runs at over twice the peak rate of deletes, and a day's takes ten to twelve hours. It adds no seek, as its records ride in flushes that the puts need anyway.
With `--full 75` and that longer day I had left too little room: the disks reached 95%, puts were refused, and afterwards their p99 was up to 1.6 s. Expiry went on, and made room.

Counts from `tests/version_costs.rs`, on disks of 10 ms. 1,000 deleted objects take 1,000 claims, no read, and 65 flushes of each disk. 1,000 versions of one name took 8 claims and 40 flushes, and about 5 s with the rests.

On three real processes with disks in memory, a development build and a machine with a load of 200, 1,000 names with two versions expired in 3 s, and 30,000 in 81 s. Each took 1.6 to 1.8 ms of processor time on all nodes together, where
a plain delete took 0.3. At the peak that is 0.4 of a core for each node.

**Not measured:** what the batch size, the sorting by partition and the rest each gain by themselves; nodes with twelve disks; clients' peak rate on flash during a pass; and disks aged for longer, whose garbage collection works harder.

## What is left

- A client's batch of deletes by id still takes a claim for each version, and from the newest down is quadratic. A get under many tombstones is still slow. Expiry depends on neither.
- A failed put that shows up days late brings its old date. The version beneath it then counts as noncurrent from that date.
- If rules give one name's versions different ages, the newest of the long-lived may stay too long, as the versions above it keep going.
- A partition whose proposer changes during the day may wait for the next pass.
