# Rot in the index and the log

**Problem.** One bad sector should cost what lay in it, and damage must never read as absence or as an older value. For a
chunk that is easy. For the index and the log's records it is not, because the sector said *which keys exist*.

The plan we started from gave up the key range of a bad index block as "unknown", until peers had refilled it. Working it through
before writing any code, we found three holes. This choice was made by reasoning; only the last section was measured.

1. A leaf of a young, small run spans nearly the whole key space. Its range is then the whole disk.
2. Older runs still have entries in that range, whose chunks were released long ago. They must never resurface, so merges would
   need range tombstones.
3. The lost entries' bytes stay in the extents' counts for ever. Those counts are what allows a reset, so they would have to become
   estimates.

And the cluster would need one more kind of mark, finer than a partition, with rounds to clear it.

| Option | Cost | |
|---|---|---|
| Unknown ranges | The three holes, and protocol | No |
| Unknown = the range, narrowed by the leaf's Bloom filter | Mends hole 1 only | No |
| Two copies of all runs but the oldest | Mends 1 and 2; still needs the protocol | No |
| **Two copies of the whole index** | Twice the index's writes and room. At 300 KB an object the index is 0.03% of a disk. | Chosen |

The copies are half an extent apart, in the same extent, so there is one allocation and one pointer. If both go, those keys answer
`Unknown` and the disk is rebuilt, which the cluster can do anyway.

For the log, a second copy of each batch's records in a sector of its own would add 4 KiB to a batch that is often 16 KiB. Instead each
batch repeats the records of the one before. That takes no extra sector, and it is there exactly when it is needed: a batch with no
successor is the uncertain tail in any case.

One consequence we nearly missed: if the last batch held reclamation's moves and then rots, recovery goes back to the old pointers.
So a reset waits not for those records to be durable, but for a later batch to vouch for them.

## What the tests then showed

- `any_one_sector_of_a_vouched_log_can_rot_and_no_key_is_forgotten` damages each sector of a log in turn, two ways. No key is lost.
- In the first 11,704 simulated runs, 7,462 sectors rotted. Where the faults were one sector between restarts, no disk was lost.
  Under unlimited rot and misdirected writes, 11 disks refused to open or admitted to being old, and none gave a wrong answer.
- **A bug, found in the first ten seconds of simulation** (seeds 91, 127, 960, 1181, 2122, 2195, 2381). A get reads through short gaps
  between an object's blocks, to save a seek. An unreadable sector *in the gap* failed all three attempts, and an intact object was marked
  damaged. Rereads now go block by block.
- **A second, at seed 53,065 of the first million crashes.** A batch rotted; the crash dropped the next, which had its echo, and kept the one after,
  which vouched for it. Recovery knew that keys were missing, and refused the disk: safe, but one sector had cost all of it. We had seen this case
  when designing, and wrongly thought it too rare to matter. It now counts as the uncertain tail, as it would have had the later batch not landed
  either. Echoing the vouched batch as well would lose nothing at all, at the price of a fourth section; we have not built that.
- The same campaign found a bug that has nothing to do with rot (seeds 33064, 52570, 56105, 56240). After a failed write the store finished its step,
  saw nothing in flight, and told those who waited for room that the disk was full. It now stops at once.
