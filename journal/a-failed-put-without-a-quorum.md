# A failed put that is handed over without a quorum

`cluster` seed 490846347630650, at 202f713a, gave a history that is not linearizable. A put of a version failed, with one copy on a disk that then left the partition. A conditional put later found it absent, and was placed below it.
Then one member crashed and another was rolled back. They get their votes back only after the former member has handed over. That looked for a later claim only if it had two voters to ask, so it handed the failed put over, which became current.

In one register a single member's answer settles this: a later conditional write with a lower version shows that the put was absent. Among versions, a later claim shows that only if the put cannot have been acknowledged and then lost.

| Option | Outcome |
|---|---|
| Wait for two voters | By reasoning, it never ends: they wait for this hand-over. |
| **Without a quorum, go by the marks** (`have_every_write`) | Chosen. Its scene fails without it, and passes on 24 seeds. |
| Believe any later conditional put that is placed below it | Not built. By reasoning, a conditional put that a hand-over has had born anew looks the same, and the last copy of an acknowledged put would be dropped. |
| Hand it over as disputed | It gives an error in both runs. Built later, as told below. |

## What was left

The guess was that the seed's remaining voter had no mark. It was wrong: **the seed still fails with the fix**. By its trace that voter was probably behind, and a scene in which it is behind fails in the same way.

## Handing it over as disputed

The reason against the third option was wrong: a hand-over changes only `born`, so a conditional put's own epoch tells when it began. But that option is unsafe all the same.
A put that was fenced off is sent again under its old version, and can be acknowledged after the conditional one. If both members that took it then lose it, the former member has the last copy.

Commit 2207047f disputes a version if there is no quorum, the marks show nothing, and a later conditional put was placed beneath it. On 24 seeds of the scene, gets then give `PossiblyStale`, the cluster becomes whole,
and a delete by id uncovers the conditional put. It was taken out again for two reasons. If nobody deletes that version, all 24 seeds fail unless the oracle gets a new excuse, and nobody else has checked the one in that commit.
And it leaves the same wrong answer where the later claim was a delete by id, for which that commit has a scene. To dispute after any claim would hide acknowledged versions far more often.

## Disputing after any claim

This is what stays. The fear for acknowledged versions was mostly wrong. Two members flushed such a version, so for all to lack it, one of three things must hold:

| | What is done |
|---|---|
| A member that has it did not answer | The hand-over waits for every member that is not gone. No member gets its vote back without them all, so that delays no request. |
| Both are known to have lost it | The partition is bound for doubt, and the version was at first handed over as it is, [which a seed showed to be wrong](bugs/a-failed-put-is-handed-over-before-a-doubt.md). |
| One has lost it unnoticed | This is the run that looks like a failed put. It is disputed, so it is kept and gives an error. |

The oracle's new excuse, `DisputedFailedPut`, takes a write that was never acknowledged, a later claim on its name on some drive, and a map after that with fewer than two voters, whose marks show nothing.

It first left the third row out, in the guess that no run would reach it. `cluster` seed 412003820237714 of commit 426f344b did, with one disk lost, one rolled back, and one turned back unnoticed.
So it also takes an acknowledged write that a harmed drive had flushed and then lacked. `an_acknowledged_put_that_looks_like_a_failed_one_is_disputed_and_can_be_kept` stages that.
This is a cost of the fix: that version used to be served, and now gives errors until an operator keeps it.

## In a roll call

Roll calls were at first left out, and [a seed found that](bugs/a-failed-put-is-handed-over-in-a-roll-call.md). They add a fourth way for all members to lack an acknowledged version: the rebuilt map has forgotten a move.

| Option | Outcome |
|---|---|
| Wait for the end of the roll call | By reasoning, it never ends: it waits for this hand-over. |
| Dispute after any claim, as at other times | A forgotten disk hands over its newest versions first, and its own claim then has the acknowledged ones beneath disputed. A scene shows that. |
| Count only claims from before the copy of the map | Not built. It misses later claims that the members have. |
| **Count only claims that are later than all the disk has of the name** | Chosen. A claim can miss a put only after its disk has left or gone back. |

By reasoning, an acknowledged version can still be disputed, if two forgotten disks have it, one has missed a later claim, and that one looks when the other has handed over only the claim. It is then kept, and gives an error.

## In a doubt, and after a rebuild

Two cases were left: a doubt, and a rebuilt map that takes the put's disk for a member. In the second nobody hands the put over, and rounds spread it.

| Option | Outcome |
|---|---|
| A rebuilt map has every member vet its writes, as after a restore | Tried before. No member shows, so each waits for the others, and 29 scenes failed. |
| Each node vets its disks before it answers the roll call | Not built. A node would count as unheard for as long as a peer is away, and forgotten disks may bring the claim later. |
| Record a disk with such a put as rolled back | Not built. It would count as having lost writes in all its partitions, and could cause doubts. |
| The disk that copies a version judges it by its own claims | Not built. A round may copy an acknowledged claim first, and would then dispute the acknowledged versions beneath it. |
| **Whoever copies any entry of a name first compares that name at all members** | Chosen (`anti_entropy/passed_over.rs`). |

The sign of a failed put is that one disk alone has it, and lacks a later claim. Any copy of an entry of the name can wipe that out, in either direction. Since every copy comes after a comparison,
the first comparison to end has seen the disks as they came back, and no barrier is needed. It runs only while a member is *suspect*: it has no vote, and the registry was rebuilt, or it was restored and a doubt is due.
So it costs a scan or two at each member for each name that differs, and nothing in an ordinary rebuild of a disk. That was not timed.

**A wrong guess:** that rounds and hand-overs make all copies. In a doubt two members vote, and a get's read repair gave the claim to a restored third. So in a doubt a restored member is vetted before it shows.

**With no versions** the put and the conditional write share a register, and to dispute the put would erase the other. So the suspect drops its put, as a hand-over does outside a doubt.
As there, a put that was sent again after the conditional write, acknowledged, and then lost by all disks but one, looked the same and was lost, [until such a put was born anew](bugs/a-put-that-was-sent-again-looks-failed.md).

**The oracle** changed in two places. `DisputedFailedPut` now covers a doubt too, and an acknowledged version that at most one member had at the time. And a member's version may go back from a write that a later conditional one
has passed over, after a restore or a rebuild. The check of last copies still judges that drop. `crates/spec` models neither a doubt nor a rebuild beside conditional writes.

That still missed a put [that is handed over before the claim](bugs/a-failed-put-comes-before-the-claim.md), which is now displaced.
