# Conditional writes

## The problem

Three requests read a key and then wrote it, with nothing to keep another write out. A copy of an object onto itself undid acknowledged deletes. Completing and
aborting one upload both succeeded. A repeated completion could write over a later delete. The simulator had missed them: it made no copies, never repeated a
completion, and did not ask whether an abort and a completion had both been acknowledged. [How it works now](../crates/cluster/README.md#conditional-writes).

## Where the agreement lives

| | |
|---|---|
| Paxos on the object itself | A get would see, and write back, a proposal that had not been chosen. Every get would have to become a proposer. In the model, leaving out the separate claim fails within 94 states. |
| Acceptors with state of their own at each replica | The first plan. Moves, rounds, damage and acknowledgement would each have needed a second form. |
| **An ordinary key, and a confirmation after writing it** | Chosen. A replica needs nothing but the reservation that plain writes already make. It costs three more round trips, and no more flushes. |

The first two were not built. The plan had two rules for forgotten tombstones: a replica retires an outdone claim before it forgets the tombstone, and a claim on an absent key
outlives a rise of the floor. The first ties together two keys in the code that forgets. Here the proposer judges instead: a claim below the floor on an absent key has expired, and all
members are asked for it before it is replaced. The model misses either half.

The plan also had doubt go by the epoch in which a version was born. That would be wrong for a claim which is finished after the doubt began, on a value from before. Doubt
goes by the version's own epoch, and a condition on a doubted value is refused.

## What the plan had missed

A conditional write sorts next to the value that it read, and so *below* a put that failed earlier. That put could then undo it. The plan's own model had let failed writes land at any time,
and so passed. Ours finds it in 1,155 states.

| | |
|---|---|
| Give the conditional write a fresh version | The failed put can be read between the check and the commit, and then the condition was false. |
| Have members refuse the failed put | Gets and rounds would have to know about claims. |
| Always hear from all three members | No conditional write while any node is down. |
| **Hear from all three only if the voters know of an unfinished put** | Chosen. |

With the third member away and such a put on record, nobody can tell whether that member has it, and the write is refused. We took that over a wrong answer.

The same danger had two more doors, each now with a scene that fails without the cure. Making a rotten failed put void rewrote the old value above it, and so above a conditional write in between. A disk that
had left the partition handed over its failed put while a conditional write was under way. Both now go by way of a claim.

## A delete that is older than what it deletes

A delete reserves its version, the epoch ends, a conditional write is committed, and then the delete arrives and replaces it. The tombstone was born first. If the floor stops between the two
births, the members drop the tombstone, while a disk that missed it takes its value for a recent write that they lack. We found this by reasoning. Random runs had shown the pair
of writes, but not the returning disk. In scenes, a rolled-back member broke a promise on 24 seeds of 24, and a former member on 11.

| Option | Verdict |
|---|---|
| Drop such a value when the members lack it | Not tried. It may be the last copy of an acknowledged write. |
| Keep tombstones for one more floor | Not tried. It should cover every case, but needs a second floor in the map. |
| Look for failed puts again under each new ballot | Not tried. With a member away, claims could not be finished and uploads not aborted. |
| **A delete that is sent again is born again** | Chosen. Both scenes pass on all 24 seeds. |

An acknowledged delete is thus born no earlier than the epoch in which a quorum had it, and a conditional write of a later epoch reads it. A delete that *fails* is not covered. We staged one that
began after the conditional write had looked for failed puts, reached one member, and was spread by a round: the value came back on 24 seeds of 24, with this change and without. That is a known fault, which the
second or third option should mend. The second has since [been built](bugs/value-returns-after-a-failed-delete.md), and deletes are no longer born again.

We then looked for a smaller cure. None of these was built or run: each fell to a case that we found by reading the code.

| Option | The case against it |
|---|---|
| Treat a value as old if its *epoch* is below the floor, whatever its birth | It loses data. A member settles the seal, and then misses a conditional write that creates a key. That steps from the old floor, so its epoch is below the new one. If one holder is lost and the other has left, the settled member's "absent" makes that one drop the last copy. |
| A tombstone takes over the birth of the value that it replaces | The two need never meet. One member has the failed delete and so acknowledges the value without storing it. A second stores it, and is replaced before the delete spreads. No tombstone has the later birth when that disk returns. |
| As above, and a tombstone also takes the birth of a value that it turns away | A commit that fails may reach only the disk that leaves, so the same can happen. Stores would also be making up versions, which digests and copies compare whole. |
| Look for failed puts again, but only if the epoch has ended before the first ballot | It should mend our scene and not the fault. Whoever finishes the claim under a later ballot gives it a later birth without looking. |
| A conditional write is born in the epoch in which it looked for failed puts | Once that epoch is sealed, its claim can be neither committed nor, as it may have been read, given up. |

A cure must see to it that when a tombstone stops counting, every value that it outranks is below the floor. A conditional write can be born under a tombstone until a quorum has that, and the first epoch
in which the map knows this is the one in which the floor passes the tombstone. So the tombstone should count until a *later* floor has passed that epoch. This is the second floor of the first table, and we would
build it next. It changes the map's format, the digests and the model, and keeps each tombstone for at least one more seal.

## Wrong guesses

- Voters at first compared with their peers after founding, and whenever their table had a put from an earlier epoch. That spread failed puts within seconds, which is harmless, but broke the premise of eight scenes. They now
  compare only when they have something to learn.
- Writers did not renew their turn in the queue, so a slow one would have been outbid by the next and told 503. With the queue, 30 writers raising one counter are never outbid, and of 50 who create one key, 49 are told that the condition failed.
- Voiding read the old value's metadata with an ordinary get, and never finished on some seeds. That showed an older fault: a get that had opened a rotten failed put tried to write it back, and answered with an error although
  two members agreed on the value before.
- The test of the counter took the queue to be fair, and demanded ten wins at every node in each phase. In one run a node's clients won fewer in two minutes, while the
  whole run had about 6,150 wins and 90,180 failed conditions. That is 14.7 losers a win, so all sixteen were queueing in step, and I infer that nobody was spinning on an old value. No promise is broken
  by that, and it has not been changed. In the test, a node that is 200 wins past its goal now rests until the others have met theirs. A second reader checked that, and had it demand answers from every node before and after.

## What was checked

| | |
|---|---|
| The model | No violation in searches of up to 40 million states. Each of nine rules is missed. |
| Scenes | Thirteen, on 24 seeds each. Five also show a broken promise when their rule is left out. |
| Random runs | 4,969 runs with 24,112 crashes and 19,232 acknowledged conditional writes had no violation. In them 6,244 claims were finished by another coordinator, and 479 expired. |

Earlier runs stuck twice on a hard disk that answered nothing in the background. In the one that was traced, the oracle's own looks at the index were reading the disk 320 times a second.
The cost of a conditional write has not been timed.
