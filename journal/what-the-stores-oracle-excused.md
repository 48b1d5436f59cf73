# What the store's oracle excused

**The problem.** A review read the oracle, and found that it accepted `Full` for any put, let one rotten bit excuse damage to any key, let flaky reads excuse the loss
of acknowledged batches, and never asked for a version alone. Five waits had no `Edge`, so nothing showed that they were needed.

## Knowing the truth

**Room.** Comparing with the store's own `used_bytes` would only show that it agrees with itself. The oracle adds up what keys hold, what is in flight and what is open,
each rounded up. A store that refuses at 95% of its capacity is caught within the first ten seeds.

**Damage.** I considered asking the store where each object lies. That trusts what is being tested, and has no answer for a move or an upload under way. Instead the rig
keeps what the store meant to write, and each word of an object says which it is. A fault is traced by the words within 23 bytes of it, and a block too short for a
word by its bytes. A hit on a dead copy of a live object counts too, so this errs towards excusing. A sweep that condemns the neighbours of a bad sector is caught by seed 21.

One thing cannot be traced: the empty metadata of a link is a bare checksum. Rather than excuse those, runs with rot or bad reads give every link some metadata.

## What it found

**Recovery dropped acknowledged batches after bad reads**, in 2 of the first 10,441 runs (seeds 789 and 845, with a fifth of all reads going wrong). It read a batch three
times, and then took it for torn. More attempts would only make that rarer, and do nothing against a spell of errors. Now a batch is bad only if three reads running *agree*,
and a sector unreadable only if another can be read meanwhile. Otherwise the opening fails, having changed nothing.

**Reclamation destroyed intact objects after four failed reads.** It moved the chunk as zeros, and reset the extent. The oracle allows an object to be damaged by four bad
reads, so it did not object; I saw it while writing that allowance, and a scripted test confirmed it. A disk whose reads failed for some minutes would have lost all that was swept
meanwhile. Each failed read is now followed by one elsewhere, and the store stops if three of those fail. The control read comes *between* the attempts: after the last one
only, a spell that ended just then would still cost the chunk. Four independent errors on one chunk, with good reads between, still count as a bad sector.

Its one false alarm, seed 10052, was rot in a batch that is written in two parts.

## The five waits

Random scenarios catch the lack of `BatchBeforeSweep` and `MergeBeforeUse` at seed 3. `VouchBeforeReset` and `TailBeforeReset` need a delete in the last batch, a checkpoint
that takes a new extent just then, a power cut before its root, and rot in that batch: one variant in 32 of a scripted story. `AbandonedMergeBeforeRoot` has
[a story too](threads-that-share-memory.md#the-other-three-planted-bugs).

## Two things that held

A bit flipped in each byte of a last commit in turn (a put, an overwrite, a delete, an empty batch; every seventh byte of a put of several batches) cost at most that commit,
and any loss showed in the flush count, also after a second restart.

A snapshot restored under a running store gave no wrong answer and no false absence in 600 runs. The store does not notice, though. At the next opening 103 of those disks
were refused, 246 had a lower flush count, and 251 opened at their count, with every version right or unknown.

## The campaign

With both fixes, 94,327 seeds from 1,000,000 on gave 1,692,396 crashes and no violation. Nor did 29,922 more, all given rot or bad reads.

| Allowed, with its cause seen | Runs of the 94,327 | Of the 29,922 |
|---|--:|--:|
| An object too large | 37,787 | 11,931 |
| A part that may have gone | 34,599 | 11,300 |
| A full disk | 28,328 | 9,072 |
| A damaged object | 5,108 | 8,995 |
| A stop after failed requests | 3,281 | 50 |
| A second opening | 1,931 | 68 |
| A lost tail | 409 | 1,020 |
| A lost disk | 43 | 143 |
| A lost part of the index | 22 | 69 |

The last is the loosest that is left: it asks that both copies were hit, but not that the leaf is the one of the key in question.

## A second reading

[A reader](reading-the-oracles.md) found three excuses that were too wide.

- **Superblocks.** Two hits excused any lost tail or disk. Now the oracle reads the four copies before each opening, and excuses nothing if one is as new as the last that went to both areas.
- **A scan that fails** skipped the reading of every key. Now each key is asked for by itself, and then read.
- **`Unknown`** was excused for any key. In that pass it now is only if the request has itself read both of the copies that were hit. Parsing the leaves would say more, but the oracle cannot see where one ends.
  Among concurrent requests the wider excuse remains, since a store that has lost a leaf refuses all writes with that error.

None hid a fault in 21,157 short runs with heavy rot, of which 345 lost the disk, 158 part of the index and 1,637 a tail.

**Four false alarms**, one in CI and three in 1.13 million seeds, were of a damaged object that no fault seemed to have hit. With barriers a batch's first sector is written last. In seed 275024615722720 the rest was misdirected,
and with it seven bytes of a block of nine. The oracle traces so short a block by all of its bytes, and looked for them before it had seen the first two. It now looks again. The other three seeds were not traced, but have
barriers and rot too, and pass with that change. One of them, 9012055264, has been traced since: its only second look is at a hit on all but the first sector of batch 73.

**That change caused three more**: 9238012459, 9238016988 and 9238039034. The oracle decoded the start of every write of the log as a frame, and most bytes decode. So the second part of a batch
passed for a batch of up to hundreds of megabytes, and the oracle looked again at old hits all over the disk. Where the extent had been used again, it forgot whose bytes they had struck, while garbage
collection had rightly carried the damage elsewhere. A log of every request showed this. The same mistake was older than the change, and had made the oracle too lenient as well: a hit on such an imagined batch could excuse
the loss of the real one with that number. A frame is now known by its padding and the size of its checksums. The first attempt overlooked that an empty section has the checksum 0, and the fixed seeds caught that.

**A leaf that was lost across an opening.** Seed 9747025773 gave `Unknown` with no excuse, on a disk where about a fifth of all reads go wrong. I suspected the narrower excuse above, and then a read of several
leaves that was hit far from the first. It was neither. A log of every hit and every attempt showed eight bad reads running of one leaf, four of each copy, which is when the store is meant to stop writing.
But it had begun to load that leaf while it was still opening, and seven of the eight came before the opening returned. The oracle forgot earlier bad reads at that moment, taking them for those of the last process.
It now forgets them when a process starts, as it already did with its count of errors. Four bad reads of each copy are still required, and the seed is among the regressions.
