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
