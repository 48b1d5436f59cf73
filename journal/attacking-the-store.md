# Attacking the store: hostile disks and real kills

`docs/testing-the-store.md` says how to run these. The machine was heavily loaded throughout.

## Getting past the checksums

Flipping bytes on a disk tests checksums and little else: every decoder lies behind one. I
considered a build with checksums turned off, and chose instead, by reasoning, a forger that edits
one structure and rewrites the pointers above it. It tests the code that ships, and needs no switch
that could ever be left on. A test shows that a forgery with no edits opens and reads like the
original, and 85% of 3,000 forged disks opened, against 20% of the plainly damaged ones at the time.

I expected libFuzzer to do the finding. Under its instrumentation and the address sanitizer it tried
6 disks a second (767 in all, nothing found); random inputs with no instrumentation tried about 400.
Everything below came from random inputs.

| Found after | The disk said | The store | Now |
|---|---|---|---|
| 735 forgeries | an extent has fewer live bytes than it has | reset it, kept stale owners in its survey, and panicked | drops them with the extent |
| 174,000 that found nothing, then about 11,000 once the audit ran *beside* the writes | a leaf's filter lacks one of its keys | overflowed in the audit | saturates, and reports the mismatch |
| once in 740,000 | an empty extent has live bytes, and the index is huge | surveyed and swept that extent for ever | sweeps it once and leaves it |
| under 3,000 damaged disks | both copies of a leaf are bad | refused the disk after recording the opening, though it promised to change nothing | the promise names this exception |

The second row is the lesson: what the harness does with an opened disk mattered more than the
number of inputs. The first three have regression tests, each seen to fail without its fix. About
125,000 damaged disks gave no wrong bytes, and none that had been closed showed an older version.

## What must be refused

Writing the refusal tests from the promise, rather than from the code, found three faults at once.

- **A file that starts with zeros counted as blank**, which invites formatting. Btrfs keeps its
  superblock at 64 KiB. Now the whole first MiB must be zeros. That alone would have made a format
  that was cut short look foreign, so formatting first writes a marker where the root will go.
- One root copy of a newer format beside one of ours was passed over, and the disk opened.
- A file of 12 bytes was called blank, because the device rounds its size down to sectors.

## SIGKILL

This found no bug. At full length the test of garbage collection made ten turnovers with 1,021,861 acknowledged writes and
2,260,467 checked gets, through 116 kills: 22 aimed at moves, 27 at resets, 25 at checkpoints, 22
in the opening and 20 at any time. Another 89,995 puts were refused as the disk was full, because
uploads in flight reserve room. The test of unflushed writes made 15 rounds, each a kill with at least 20,000 unflushed batches
written (about 24,000 requests unanswered) and a second kill after a short chain. Both together took
8 minutes. A store built to acknowledge before it flushes is caught, which a test shows.

The fault layer needed one change for the second. It aimed "drop exactly one" by the number of writes before
the previous flush, which after any pause is a handful, so a chain of 20,000 would always have been
cut near its start. It now remembers bursts for a few flushes.

## A disk that refused every write for ever

After an unrelated change the test of reclamation at 85% full stopped ending, and after the next one it passed again. It was tempting to leave it at that. Run at the commit
between (bbe26c1), it showed a disk with 2 free extents, 219 runs in its index and 1.7 million writes refused after they had been admitted.

Moves must leave room for a merge of the whole index, and checkpoints need not. We infer that a checkpoint took the free count below that line, so that neither a move
nor a merge could go on. The last resort then let one record through at a time, each followed by a checkpoint, until the merge's room was all gone. No data was lost, but nothing could have freed
that disk. Now the moves borrow that room first, since they give back more than they take. At that commit the same seed then gets past the place with nothing refused. The test now fails, rather than hangs, at the first such refusal.
Its seed has since taken another path. Of eight that were tried, seed 5 reaches the borrowing and has writes refused without it, so it is a test too.

## Moves that were written and could not be recorded

After room for merges had become something that is lent, one fresh seed in some 25,000 refused a put that had been admitted. While a merge runs it already has its room, so none is kept, and reclamation wrote survivors until
only two extents were free. Then the merge ended and its room was kept again. The records of those moves did not fit, though recording them would have freed their sources. The last remedy before a refusal had left one extent
for a merge. There is now a further one, which gives that extent to the records of moves that are already written. It is tried only when the other remedies have failed. We did not find out whether the older code could reach the same state.
