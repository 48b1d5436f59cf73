# A get that does without the joining disk

## The problem

A version may be shown only once every seat has it or is marked behind, and a joining disk has a seat. So during a move, the first get of any version above the floor waited until the joiner had copied and flushed it.
On twelve simulated hard disks at 142 operations a second, the p99 of gets in the first ten seconds of a rebuild was 74 ms. Such gets also marked slow joiners as behind, and each round that followed restarted puts.
The simulation's objects are all that young. In an old archive only those of the last half hour or so are, but those are often the busiest.

## Why the wait is there

The joiner's round lists its sources once. A put that fails, and lands on them afterwards, is missed. If a get showed it, the joiner would then take its seat with no mark and without a write that had been read.
That the version was born before the move does not help: it may have lain on the leaving disk alone until a get wrote it back.

## Options

Only the last was built, so the others have no figures.

| Option | Verdict |
|---|---|
| Never wait for the joiner, as an earlier study idealised it | Wrong. The model and a scene both find the stale member. |
| Excuse the joiner, and give it its seat marked as behind | Sound by argument, and it would spare puts too. But each move would need a second round and an epoch in all of the disk's partitions, and a healthy partition would for a while have a member that is behind. |
| Have the joiner promise to copy the version before its round ends | It covers every version. But it is a new mechanism, in memory, which must race neither the round's record nor a restore. |
| **Ask the members whether they have settled the version** | No new message, state or change of the map. |

Each disk already [learns which of its versions are committed](one-copy-stays-readable.md), and says so to `AreCommitted`. If that was so before the move, a quorum had the version when the round began. If it came later, settling counted the joiner too.
A get now asks the members that hold the version, if the joiner may lack it. One yes is enough, and the coordinator remembers it.

The answer would justify skipping any seat. It was at first used only for the joiner, as the marks of members also guard against restores. It now [spares a silent member too](bugs/a-reader-voids-its-own-lone-listing.md).

## What it gains

Simulated, seed 1, with nothing else changed. Figures are the p99 of gets and puts in ms. [The next entry](rebuilds-within-the-limits.md) has the commands.

| | Before | After |
|---|---|---|
| Twelve disks at 142, the first 10 s | 74/260 | 41/108 |
| The next 15 s | 48/861 | 41/225 |
| MB that rounds copied in those 25 s | 525 | 1,123 |
| 1,800 disks at 71, the failed disk's objects, the first 5 s | 266/168 | 57/168 |

## What it costs, and what is left

- During a move, a node's first get of a young version takes one more round trip, to up to three members. If none answers, it waits `behind_after` and goes on as before.
- A version that was not settled when the move began still waits for the joiner, once. That is the last few seconds of writes, or about a minute with hundreds of peers. A member that crashes during the move may forget what it had settled.
- A listing still reads each young key singly during a move, though it no longer has it copied.

## What was checked

- The model has the step, and the rule `OnlySettledVersionsSkipTheJoiner`. A put, a get and a move give 791,167 states and no violation, and one without the rule. A story shows that it also goes wrong if settling leaves the joiner out.
- A put, a settling member and a get, with a disk that is destroyed and rebuilt, give 1,389,138 states and no violation. The same with a planned move did not end in 15 minutes.
- Two scenes: one demands that no copy is asked for, and the other breaks a promise without the rule. 1,500 fresh `cluster` seeds took the new path 392 times, with no violation.
