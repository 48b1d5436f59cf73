# Modelling the protocol

A simulator samples, and the runs that break a replication protocol are twenty particular steps in a
particular order. We wanted every order, at least for one key. [docs/model.md](../crates/spec/README.md) says what
the model holds; this is how it got there and what it found. Times are for 8 threads on a machine whose
load was between 30 and 160, so they are upper bounds.

## The real map, and a hash that forgets

A model that restates the rules checks the restatement. Nearly every rule of ours is a precondition in
`cairn-map`, which is pure, so each state holds a real `Map` and proposes real `Change`s. The price is that
its epochs grow without bound, and no two paths would ever meet. So states are told apart by a hash that
replaces epochs by their ranks, sorts the disks, and holds a history only as the set of register states that
it leaves possible. (That register is checked against `stateright`'s own tester, on every history of three
sequences of four requests.)

Such a hash can hide states. A test walks at random and demands that states which hash alike have
successors that do, and it failed four times:

- The first failure printed too much to read. We made reseating and the order of a round's sources
  independent of the disks' names, and did not establish that either was its cause.
- A coordinator could refresh an identical map in one state and not in its twin. Harmless.
- Summing, for each disk, a hash of its parts in the rounds merged two different states: "A has copied from
  B, and C from A" with "C has copied from both". That one would have hidden runs.
- With three rounds in a ring, mirror images hashed apart, which only wastes time. The hash now tries every
  order of the rounds, which is exact. The table below was measured just before this last change.

Two more things keep the search small. Every state is probed with every get that could run at once, which
finds stale reads with one request fewer. And attempts and rounds that can no longer succeed are dropped.
One put with any one fault went from 88,500 states to 57,900 by these last and by forgetting what no
remaining fault could use. That was less than we hoped: each further fault still costs a factor of ten to
several hundred, so the bounds name which faults may happen, and each search asks one question.

| Requests | Faults | States | Time |
|---|---|---|---|
| put | any two | 21,692,023 | 326 s |
| put, get | any one | 2,313,104 | 31 s |
| put, get | two destroyed | 9,326,901 | 99 s |
| put | behind, two destroyed | 8,312,526 | 37 s |
| put | crash, two destroyed | 3,231,401 | 19 s |
| put | registry rebuilt, two destroyed | 1,386,627 | 8 s |
| put | three crashes, three rounds at once | 1,010,945 | 14 s |
| put, delete | crash | 942,939 | 10 s |
| put, delete | roll-back | 811,691 | 8 s |
| put, delete, get | seal | 3,343,429 | 27 s |
| two puts, two gets | none | 405,302 | 5 s |
| delete | seal, any one | 592,665 | 4 s |
| delete | seal, two destroyed | 1,014,019 | 5 s |

None has a violation. Nor had a put with a move, a behind record and a crash (29 million states), or a
delete with a seal, a move and a crash (3.9 million), on an earlier version of the model. A put with a disk
given up, a behind record and a roll-back did not finish in 400 s. Two moves with a rebuilt registry were
given only 30 s, and are covered by a scripted run.

## Each rule is needed

The shortest runs that go wrong without it, when this was first measured:

| Without | Steps | What happens |
|---|---|---|
| Write-back | 5 | A get returns a value that one disk has, and the next returns the old one. |
| Fencing | 10 | A commit lands on a source after the newcomer has copied from it. |
| Durable versions only | 10 | A get sees two unflushed copies, and a crash takes one back. |
| Joint quorums | 6 | The empty newcomer and a member that has not flushed make a quorum. |
| No vote while unsynced | 6 | A disk that rolled back agrees with the one that had not flushed. |
| Behind records | 4 | The cluster counts as whole with two copies. |
| The seal | 18 | A delete commits below the floor, and is absence before the third disk has it. |
| Finding old disks | 8 | Two blank disks merge with each other. |

We had expected crashes to need the rule against voting while unsynced. Its shortest run needs a roll-back:
an honest crash loses only what no quorum counted.

## What it found

**By search.** A survivor is promoted and the map saved; it gets two new peers, which acknowledge a put;
the power fails and the registry is rebuilt from the saved map. That still said *promoted*, so the survivor
was copied again without a doubt, and without the put. A rebuilt map now forgets promotions.

**By asking, for each step that the model takes as one, whether the code does.** This found more than the
search did, and none of it in the rules themselves.

- *Opening a disk.* A disk that had rolled back passed its examination; the record of its last round, from
  before the roll-back, then reached the map; and the refusal of its opening was taken for success, as the
  stamps were now equal. It served unfenced and unmarked. A scripted simulation failed on 24 seeds of 24.
- *Removing a bucket.* The listing that finds a bucket empty waits for writes that were let in before it
  closed, but a key on which the disks disagreed was settled by an ordinary read, which does not. A put that
  was waiting for room on its second disk was acknowledged, and its bucket removed. A test showed both succeed.
- *The saved map could miss two moves*, and so name no disk with the latest writes. A disk now saves it
  before it copies a partition. What was left of that window was closed later: a joining disk saves it before it takes a write.
- *A read of the index that has to wait* runs against the index as it is afterwards, when the disk may have
  left the partition and forgotten the key. It now checks the fence again before it reports absence. We did
  not reproduce this one, and it has no test.

**A limit that was wider than we had written.** An unnoticed roll-back was said to matter only if the other
holder was dead. It is enough for that one to be cut off, if the third disk crashed before flushing or the
write was read without ever being acknowledged. Closing this would keep two disks from serving after a power
cut that the third never returns from, so it stays, and `tests/stories.rs` acts out each case.
