# Large bodies in small extents, and a band

This entry records the work as it was first built, in simulation only. It has since been merged, and [adapted to small disks](small-extents-on-small-disks.md).

## The problem

On hard disks that are 85% full, garbage collection moved about three bytes for each byte put, and a disk held 60 operations a second where 142 are needed. Over 60% of the bytes of `archive` are in objects over 1 MiB.
An earlier study had a prototype that writes those beside the log. Its table was lost at a restart, it had two of its five edges under test, and in 13 of 3,000 crash runs it refused room that it had promised.

## What is built

`crates/store/README.md` has the design. Paths are under `crates/store/src`.

| | |
|---|---|
| `pieces/` | The table of pieces and holes, and its audit |
| `store/bodies.rs` | Gathering and writing a body. Its record joins the log only when it is durable |
| `store/splits.rs` | Splitting an extent, resetting pieces, closing it |
| `store/survey.rs` | The pass over the index that finds the table again after opening |
| `extent.rs`, `choose` | The band |
| `superblock.rs`, `log/batch.rs` | Format 4 gains a bit for each extent in the manifest, and the record `Split` |
| `crates/sim/src/store/large_bodies.rs` | Draws the placement, threshold, small extent and band; shifts the mix; aims crashes at a body, a piece's reset, a closing and the survey |

## Decisions

- **Admission is unchanged: holes and rounding count as garbage.** The plan was to subtract them from the room. Then a disk would take less after large objects than after small ones, and the oracle would have to allow that.
  Instead a split extent is ranked as a victim, by the same rule as any other, when free extents are under the low watermark or holes are half of the spare room. It is closed when its scan begins. A body that finds no room goes to the log, so no write waits for a hole.
  The old argument for the capacity then holds as it is, and so does the oracle of room. No run refused promised room. The prototype closed only the emptiest extent, outside the ranking; that this caused its refusals is a guess.
- **The table is not stored.** Chunks that share a small extent are one piece, so the index gives it back, even if the size of a small extent has changed. The gaps that the survey finds become dead pieces, and are reset under the same edges as any other.
- **A record for each split**, beside the manifest's bit. Bodies do not grow the log, so checkpoints are rarer, and a crash would have lost the hints of all extents split since the last.
- **Only on a disk that seeks.** A body costs a second flush. On flash the default writes what it wrote before, to the same places, but for the manifest's new field. That was not timed.
- **`flush_accepted`**, for the cache and for a delete's date. A full `flush` waits for every body in flight, and must, as the barrier at a change of epoch relies on it.

## The numbers

All in simulated time, with the old elevator, at commit f0e6d26f, one run each. The row "Neither" for `archive` is from the first commit of this work, which differs only for disks with small extents.

    hard-disks --workload archive --disks 1 --like-16tb --full 85 --age-turnovers 3 \
        --phase 60x150 --phase 100x200 --phase 115x200 --phase 130x200 --phase 142x200 --phase 160x200

Add `--bodies-in-log` or `--no-band` to leave a lever out. Other rows have other phases, of 100 to 400 s, in rising order. Cells are the p99 of a first byte and of a put in ms; the limits are 50 and 100. **Bold** misses them. *Sinks* means that the free room fell by over 2% of the disk.

| `archive` | 60 | 70 | 100 | 115 | 130 | 142 | 160 | Bytes moved for each put |
|---|---|---|---|---|---|---|---|---|
| Neither | 41/82 | 43/88, sinks | | | | | | 2.5 at 60, with free room falling by 1.6% |
| The band alone | 41/81 | 46/89, sinks | | | | | | 2.9 at 60 |
| Bodies alone | **58**/78 | | 40/78 | 39/77 | **51**/89 | **62**/94 | **241/222**, 1,176 failed | 0.29 at 115 |
| Both, seed 1 | 42/74 | | 43/80 | 45/82 | 45/85 | 45/85 | 47/89 | 0.28 at 142 |
| Both, seed 2 | 41/73 | | 43/76 | | | 49/88 | **53**/89, sinks | 0.29 |
| Both, seed 3 | 40/73 | | 42/79 | | | 46/87 | **52**/89 | 0.26 |
| Both, write cache on | **57**/79 | | 44/81 | | | 48/93 | | 0.27 |

So the two together hold **142 on three seeds, against 60**, with as little as a millisecond to spare. The study found that simulated gets are 10 to 18 ms too hopeful, so this is no promise of 142 on a real drive.
The two misses at 60 are first phases, with cold caches and garbage collection catching up after the ageing. They were not traced further. The band alone gains nothing.

| Other loads | Neither | Both |
|---|---|---|
| `--size 4KiB..1800KiB` | 40 holds (42/73); 60 sinks (48/99); 80 collapses | 60 holds (39/78); 80 sinks (42/82). 1.2 to 1.4 bytes are still moved |
| `--popularity uniform` | 35, in the study | 70 holds (49/80); 80 misses (58/85) |

**The costs**, at 142:

- A put over 1 MiB takes 280 ms, and 0.8 to 1.2 s at p99. At 60 it takes 166 and 560 ms, against 69 and 173 in the log. A get over 1 MiB has a p99 of 1.2 to 1.4 s.
- The worst single second had a p99 of 717 ms for first bytes, on seed 1.
- Scrub gets 2.8 to 3.3 MB/s. A pass in 30 days needs 5.2.
- Holes take up to 1.7% of the disk. Members are recorded as behind once or twice in 200 s, and 27 times on seed 2 at 160.
- Uploads gather up to 64 MiB more on each disk, which no setting counts. Each opening makes one more pass over the index. The table's 70 bytes for each piece or hole are an estimate.

## What failed

- **A body's flush took a commit's turn.** Puts then had a p99 of 119 to 140 ms at every rate from 60. With `admit_body_flush` it is 74 to 89.
- **A piece could be larger than an extent.** Each short block ends a chunk, and each chunk is padded to a sector, but a piece was measured without padding. An extent was then split and left empty. The audit found that in one run of 8,600. Pieces are now measured as they are stored.
  `a_body_of_short_blocks_is_cut_into_pieces_that_fit_an_extent` was written with the fix, and has not been run without it.
- The audit first kept a count for every chunk of the disk. It also runs on real disks, so it now keeps about one for each piece.

## What was checked

At f0e6d26f, after both fixes: 4,000 fresh `store` seeds (79,687 crashes) and 1,000 fresh `cluster` seeds, half of which draw small extents, had no violation. The store's tests pass, and so do the cluster's scenes on one seed, but for two that look for a rare event and pass with their usual seeds.
The scenes `seeds::` and `rebuild::` were not run. Clippy was run on the store and the simulator only.
After the last merge of the main branch only the cluster's unit tests were run. One fails, for a sample of `Refusal::MissedRollCall` that this work does not touch.

| Edge left out | First caught by |
|---|---|
| `BodyBeforeRecord` | Seed 2, a damaged object |
| `ConfirmBeforePieceReset` | A story in which the delete's batch rots: a damaged object |
| `PieceBeforeReuse` | Seed 8, wrong bytes read from a healthy disk |
| `ReadBeforePieceReset` | Seed 2,376, the same |
| `SurveyBeforeReuse` | Seed 1, by the audit. Leaving it out skips the pass. Its other half, the first checkpoint, cannot be left out, as no request is taken before that |

The simulator was changed in two ways that a checker should read. `Op::Reopen` restarts a healthy disk without reading everything back, so that writes meet the survey. `Layout::draw` throws one more die, so a `cluster` seed is no longer the run that it was.

## What remains

1. An independent check, and the whole of the tests. None with real processes has run, among them the SIGKILL test and the upgrades from stored disks of formats 2 and 3. The test of a takeover here uses a disk of format 4 with its bodies in the log.
2. **If format 4 has been released without this, it needs format 5**, as that release cannot read the longer manifest or `Split`. `Manifest::decode` already reads the shorter ones.
3. The seeds in the scenes `seeds::` must be run, and checked to reach still what they once found. Or draw the placement without shifting the other dice.
4. Real processes on a model of a drive. The prototype wrote twice as much there as in simulation: look at `Stats::bodies_sent_to_log` first. It was 0 in every phase above.
5. Time flash, empty and full. Flash that passes for a hard disk for a while gets small extents and the band meanwhile.
6. The new elevator, which has a class of its own for `Activity::Body` and replaces `admit_body_flush`. It should mend the scrub's rate and the tail of large puts.
7. Members finish bodies far apart, and `behind_after` is not yet longer for them. `has_accepted` is false while a body is being written. In an overload, nothing sheds large puts by the age of their queue.
8. Time the survey on a large index, and let it share a pass with the observer's. Charge what uploads gather to the node's memory.
9. Metrics for the new fields of `Stats`, a line in the changelog, and the figures in the README and in `docs/targets.md`. A million `store` seeds, and the failures at scale.
