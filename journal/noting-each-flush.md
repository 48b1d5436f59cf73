# Noting each flush

## The problem

Two members lose their power, and with it a write that both had flushed: a bit flips in each last commit, or each disk comes back one flush old. The third,
which has the write, is away. Each node had noted its disk's flush count, but in a file that it did not flush, and saved it durably only once a second. So the two
looked as if they had merely crashed. They merged, and served the value before.

[This was known](keeping-the-last-copy.md#two-disks-that-lose-their-last-flush). The simulator let it pass because its oracle counted any two silent losses as machines that were
turned back, which they are not. Seed 8317001635 was the same gap with one disk.

## The options

Only the last was built. The others fail on reasoning.

| Option | Why not |
|---|---|
| Recovery tells rot from a torn write | This was our first hope, as it costs writes nothing. But we [assume](../docs/disk-assumptions.md) that a write may be cut at any byte, and a commit that was misdirected or rolled back leaves no trace at all. The disk is then bit for bit one that lost its power a moment sooner. |
| Two members that crashed never merge without the third | After a site's power cut, every partition of a machine that stays down gives errors. Promise S forbids that. |
| Flush a note that says "may have flushed" alongside the disk's flush | It adds no latency. But a disk that was in the middle of a commit then looks old after an ordinary power cut, which under load is the row above again. |
| Flush the disk a second time, with a batch that confirms the first | It doubles a hard disk's commits, and does not notice a disk that goes back. |
| **Flush the note after the disk, and before the answer** | Chosen. |

## How it works

One save runs at a time and serves all of a node's disks. It overwrites one of two small files in turn, so it takes one flush and no room.
The unflushed file is gone, and the saves of each second use the same path.

A read must wait too, or it could show a write that nobody has noted. To wait whenever the disk has an unnoted flush would hold up nearly every get of a busy disk.
So the store keeps a small hashed table of the batch in which each key was last written, and only reads of those keys wait. A listing waits for the whole count.

## What it costs

`cargo xtask compare --runs 1 --bench '--clients 128 --warmup 1s --duration 6s'`, on a machine that ran nothing else, with the builds taking turns. The nodes' folders
and all six disks were on one virtual flash device. No request failed.

| | ops/s | Per core-second | Put p99, ms |
|---|--:|--:|--:|
| `thumbnails`, before | 54,445 / 53,230 / 64,342 | 4,660 / 4,424 / 5,107 | 23.2 / 13.3 / 9.7 |
| After: **-9%** by medians, and -11% a core | 49,244 / 49,315 / 53,437 | 4,108 / 4,139 / 4,467 | 13.1 / 13.1 / 13.2 |
| `archive`, before | 11,382 / 12,722 / 11,398 | 1,065 / 1,050 / 920 | 157.7 / 60.9 / 61.2 |
| After: no loss that shows | 12,966 / 12,767 / 12,030 | 1,058 / 1,064 / 1,143 | 56.8 / 57.1 / 99.8 |

Hard disks were not measured. The note costs them no I/O, but a folder that is itself on a hard disk adds up to two of its flushes to each put.
Where the 9% goes was not profiled. Each save opens its file and takes a turn on the pool of blocking threads, which is the first thing to look at.

A node whose folder cannot be written no longer acknowledges writes, and is marked as behind.

## What is left

A machine whose folder goes back or is lost together with its disk, to a moment after its last report, leaves no record. That is the third limit, and
the oracle now grants it only there.

## Reports that came late

The registry's copy of the counts had a gap of its own. A report whose call had timed out could land after later ones. The registry's page even said so, and thought it
harmless because the next report would replace it. In seed 8104000463 the node was restored and restarted first, and read the old one. Each report now names the revision that it
replaces, and a node replaces the report that it read at its start before it opens a disk, so that nothing from its last run can arrive afterwards.
