# An oracle that knows the truth

The simulator had passed millions of seeds when a review from outside found that Cairn could erase a last copy, refuse data that it had, and let a failed put
undo a later one. In 20,000 of those runs, 1.5% were not linearizable without the oracle's excuses.

## Why the checks missed it

| What was wrong | Why no run failed |
|---|---|
| A last copy was erased | Nothing looked at what a format destroyed. The loss showed only as a doubt, the simulated operator accepted every doubt, and that excused the partition's later reads. |
| A partition was in doubt without cause | In three runs of ten any error was allowed. Nobody asked whether the survivor had in fact missed a write. |
| A failed put undid a later one | Every write without an acknowledgement could land at any later time. |
| Marks were cleared too soon | Marks were checked in swarms only. |
| An upload was both completed and aborted; folders, dead nodes and very old disks | Never generated. |

The excuses had one thing in common. Each was decided by which faults had been set off, and was written, after a seed had failed, by someone who believed the protocol.

## How to know what the drives held

| Tried | Result |
|---|---|
| Open a fresh store on each drive after every flush | 377 flushes a run at 110 µs each: 41 ms, as much as the run itself. Dropped. |
| Keep every durable state, and open one only when a check asks | A state costs 2 µs, as it shares its pages with the one before. Chosen. |

So a history is checked strictly first, and the drives' pasts are read only if that fails. Erasures are found by halving a drive's past between two states that differ, so no
node has to tell the oracle of them. The oracle takes about 30% of a run. With the new faults a run takes twice as long as before: 89 ms against 44 on a busy machine.

## Can it fail?

On the protocol as it was:

| Faults and requests | Seeds | Failed | Of which |
|---|---|---|---|
| The old ones | 3,000 | 68 | 50 doubts without cause, 10 last copies destroyed, 4 failed writes that undid later ones, 3 marks, 1 stuck |
| The new ones too, with failed writes already mended | 1,500 | 170 | 86 uploads both completed and aborted, 48 doubts, 23 last copies, 13 marks |

`excuses.rs` acts out each excuse, and the case just short of it.

## What it found in the mended protocol

| Campaign, each after the fixes from the one before | Runs, forks and swarms included | Failed |
|---|---|---|
| First | 130,000 | 62 |
| Second | 297,000 | 20 |
| Third | 725,000 | 39 |
| Fourth | 605,000 | 12 |
| Fifth, with conditional writes | 930,000 | 31, and 9 more under a stricter oracle |
| Sixth, under part of that stricter oracle | 624,000 | 12 |
| Seventh, at cc30367 | 1,792,000 | 41 |

No campaign was clean. In most, a few of some hundreds of processes were also stopped in a run that had not ended, and their runs are not counted: eight in the seventh.

Its 1,658,623 plain runs had 37 failures, which [were traced afterwards](the-seeds-that-still-fail.md). Of those runs 15,557 needed the first limit, 27,545 the second and 268 the third; 3,234 had no
intact copy of some object, and 166,060 a survivor that was behind.

| Failure | Runs | For example |
|---|---|---|
| A disk with no mark lacks a write | 15 | 8387000843 |
| Stuck | 8 | 8480003628, 8056002172, 8275003502, 8081002217 |
| Not linearizable | 7 | 8210000734, 8440001493 |
| An entry was destroyed that the members lack | 4 | 8347000775 |
| A version went back | 2 | 8185001462 |
| Acknowledged before two had flushed | 1 | 8402000150 |

Many failures were the oracle's own, from not knowing what a node cannot know. These were Cairn's:

- A get that waited for a second answer could return one version's bytes with another's metadata.
- Read errors that passed made a store take its index for lost.
- A lost disk that was being kept, and the disk that it had displaced, waited for each other.
- A partition was put in doubt, or its survivor accepted, before a joining disk had been heard; and a member that had crashed was believed before a disk that was declared
  lost had handed over.
- A lost disk was erased because the members' indexes listed its objects, though their copies had rotted unnoticed. The first remedy read the object as a get does, which
  fell back on the very disk that was about to be erased. Now one member reads its own copy, unless all three have it: one of those is fresh, and reading every
  object again would double the reads of a move.
- A disk was erased under a registry that had been rebuilt from before the first placement, as there were no members to lack anything.
- A disk from a history that the registry had lost kept its keys for ever, and aborted the same upload every two seconds.
- Survivors were accepted just after a member had come back with more than its peers, or while a sound disk was waiting for its next attempt to open.
- A hand-over that stalled for 15 seconds wrote a deleted value back, as the floor had risen meanwhile.
- A conditional write whose partition had no quorum ended one epoch after another, more than 13,000 in all.

## Wrong guesses

- Runs on hard disks hung, and I looked for starvation in the store. It was the oracle: its looks at each replica were real reads, 20 times a second. It now looks only at
  what is in memory.
- A few runs never ended, and I blamed the history checker. In the two that I traced, the oracle was reading every drive's past again and again: once for the same
  keys every few milliseconds, and once in the run of 13,000 epochs.

## What it does not know

- Rot can hide from an autopsy what a running store did flush. Such acknowledgements and hand-overs are counted, and not judged.
- A second reader found more gaps. [Most are closed](reading-the-oracles.md).
- If the registry goes back to before a bucket was created, and so does the folder of one of the two nodes that had vowed to it, a rebuilt registry may lack the
  bucket. Its keys are kept, but cannot be reached. That is outside the three limits, and a run in which it happens fails.
