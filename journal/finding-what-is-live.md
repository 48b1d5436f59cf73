# Finding what is live in an extent

**Problem.** To empty an extent, reclamation must know whose chunks lie in it. Half of the bugs that others have published for this
kind of store are here: a chunk that was skipped after a read error, hidden by a torn neighbour, or written and not yet indexed.

| Option | For | Against |
|---|---|---|
| A header on each chunk, with its key; look each up | The usual way | A bad header hides its chunk and perhaps those after it. A linked part carries the wrong key. Dead bytes are read too. With an index that is not resident, a seek for every chunk. |
| A reverse index on disk | Direct | Doubles the index and its updates. |
| **A pass over the index, for many extents at once** | The index alone says what is live. Chunks need no header, can be shared, and move by plain copy. | A pass costs the whole index. |

We chose the third by reasoning, and did not build the others. The pass is amortised by surveying a sixteenth of the disk, or 128,000
entries if that is less, and using the better half. That is 32 entries visited in order for each one moved on a small disk, and some 700
on one with 45 million, where the alternative is a seek each. ([Later](room-on-a-full-disk.md#why-puts-waited) the sixteenth became an eighth, and surveys were
overlapped with sweeps.)

Two things fell out that we had not planned. Scrub is the same survey and the same reads. And the survey holds whole entries and follows
every write, so a move needs no lookup and cannot be stale: it repoints whoever owns the old place at the moment its record is made, and
replay applies records blindly.

**The reset does not trust the survey.** Each extent has an exact count of needed bytes, kept by the one function that changes the index,
and only a count of zero resets it. A sweep that missed a chunk would leave an extent behind, which the audit reports as a leak.

**Slow clients.** A reader pins nothing while the index agrees with it. When its object is replaced, its chunks become *held*, as an
upload's are from the start, and reclamation moves them like any others. All readers of one version share one hold: with one each, a
hundred readers of a deleted 2 GB object would have made the disk look full.

## Measured

Crashes during garbage collection, simulated: 256 MiB in 1,024 extents, held at 85% through ten turnovers with 2,000 requests in flight. 38 crashes, 36 of them in mid-move;
48,658 extents reclaimed and 51,462 reset; 32 resets had to wait for a read; 1.29 million objects read back. No pointer into a reset extent.

Writers stalled 136 times in that run, and each time a checkpoint or a merge made room. That is a sign that the floor under moves is
reached in normal work at 85%, and a place to look for tail latency. [It was](room-on-a-full-disk.md#why-puts-waited).
