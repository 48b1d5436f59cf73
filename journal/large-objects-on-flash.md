# Large objects on flash

**The problem.** `archive` on an SSD had been measured at 9,386 operations a second, where three times the best other store is about 12,500, and
at 0.89 of our own baseline. Only 9.4 of 16 cores were busy, and nobody knew what it waited for.

Figures are from quiet 32-core virtual machines unless they say otherwise: three nodes with two 4 GiB disk files each on 16 cores, all on
one virtual device, and `cairn bench --workload archive --objects 6000 --clients 128` on the other 16, for 5 s after 1 s, on a fresh cluster each time.
No answer was wrong. One build differs by a tenth between runs, so I steered by the bytes that the device moved for each operation.

The first sections are the first day's work. [A second look](#a-second-look) corrects some of it.

## What binds

The device. On one machine `fio` (six files, direct, 1 MiB, four deep) wrote 1.9 to 2.4 GB/s, 1.8 with flushes, and moved 2.0 when a third
were reads. `archive` there wrote 1.2 to 1.3 GB/s and read 0.47. The writes are three times what clients put, within 5%, so padding, the echo and
the index leave nothing to gain. Clients spend most of their time waiting for a commit, which is why cores stand idle.

I had guessed copies and hashes. In a profile on a busy machine nothing of ours that touches bytes took more than about 3%: MD5 3.2%, CRCs 2.5%,
AES 3.5% for both ways, and the largest copy 2.5%. Writing to sockets took 21%. So multi-buffer MD5 and a TLS layer with fewer copies were not built.

That leaves reading less. A cache of 2 GiB, which held everything, still read 0.40 GB/s: **most reads are an object's first.**

## What was kept

- **An object is cached as it is put**, by the member that gets will ask, and streamed ones too. Until it is read it is worth nothing, so it
  displaces only entries that are worth nothing. In the one undisturbed pair, reads fell from 44 to 30 KB an operation and the rate rose from 9,441 to 10,105.
  On simulated hard disks with caches of 2% it made no difference (two seeds at 142 a second: 46.9 and 45.8 reads a second before, 47.0 and 45.9 after).
  It can also save data: a failed put that rots on its only disk is copied from memory. Three scenes of the simulator that need the last copy gone now run without a cache.
- **Flash does not read through gaps.** Reading 768 KiB to spare a seek is right for a hard disk only. In one run, reads fell from about 0.44 to 0.36 GB/s.
- **Flash has credit with the gauge.** On the busy machine, three stores of six took their saturated device for a hard disk, and then gave it one run at a time,
  which kept every read slow and so kept the verdict. Quick reads now count double, and are remembered for 256 slow ones. In the next such run it was one
  of six: a device that is slow from its first read can still be mistaken.
- Long bodies wait while 4 MiB are being written, which came with [the bound on memory](s3-bodies.md#when-that-margin-ran-out). With 16 MiB the rate was the same.

| `archive`, three rounds, taking turns | Before (9b1c334) | After (fa960cf) |
|---|---|---|
| Operations a second | 12,293, 10,437, 12,069 | **13,477, 12,225, 14,485** |
| A core-second | 1,114, 1,060, 1,179 | 1,152, 1,097, 1,194 |
| p99 of first bytes, ms | 25, 32, 28 | 23, 25, 21 |
| p99 of small puts, ms | 71, 74, 68 | 52, 55, 48 |
| Written to the device, MB/s | 1,249, 1,225, 1,295 | 1,472, 1,422, 1,503 |
| Read from it, KB an operation | 42, 47, 38 | 33, 31, 33 |

"After" has all other work of that day in it too. In the same rounds `fio` wrote 1,527, 1,527 and 1,574 MB/s to new sparse files, and moved 1,867, 1,953 and 2,069 with a
quarter of them reads, where we moved 1,920, 1,806 and 1,975. That is 93 to 96% of its writing; of the best writing seen on any of these machines (2,372, over old blocks) it is 60 to 63%.

**The 0.89 is not explained for certain.** The old build itself ran at 10,400 to 12,300 here, as fast as the baseline had, and no store on a quiet machine was ever seen to
take itself for a hard disk. The slow rounds were those in which the host was short of processors, which is also when the gauge errs.
In [a later comparison](baseline.md#earlier-comparisons) the new build ran at 1.27 times the baseline.

## What did not help

Each is one to four runs, most of them on a host that was taking processor time, and none could be told from the noise. None was committed.

| | Operations a second | Without, in the same sitting |
|---|---|---|
| Allocating the disk files at once | 12,393; 10,095 | 11,913 and 11,947; 10,105 |
| Huge pages | 11,402 | 11,913 and 11,947 |
| A cache that favours small objects less | 12,153 | the same |
| Writing the next batch during the flush | 8,865 | 10,105 |
| 256 clients | 10,493 | 10,105 |

Hedging costs something on a saturated device: there were 400 to 500 hedges a second, and with a floor of 100 ms in place of 10, reads fell from 30 to 20 KB an operation.

## In an open loop

One run each, at 80% of the closed loop's rate (the first at 9,500, which is 70%).

| | Closed loop | Open loop | p99 of first bytes, and of small puts | |
|---|--:|--:|---|---|
| As defined | 13,477 | 9,613 | 35 and 82 ms | within the limits |
| Uniform, ten times the cache | 7,718 | 6,227 | 15 and 55 ms | within the limits |
| 85% full, one disk a node | 4,368 | 3,492 | 14 and **150** ms, and one request failed | **missed** |

The last two move 2.1 and 2.5 GB/s, so the device binds there as well. At 85% reclamation moved 659 of every 942 bytes written. It starts only six extents
before puts have to wait, which on so small a disk is 24 MiB, and I take that for the cause of the slow puts. A large disk keeps a 256th of itself. [Long bodies now wait for room sooner than short ones.](room-on-a-full-disk.md#why-puts-waited)

## One large object

One client, MB/s, in the same three rounds. Objects of 128 MiB were read past a cache of 16 MiB, and objects of 32 MiB uploaded in parts of 8, for 2 s each.

| | Before | After |
|---|---|---|
| Read | 1,074, 940, 1,007 | 1,074, 1,141, 1,007 |
| Uploaded, four parts at a time | 403, 419, 453 | 419, 470, 453 |
| Uploaded, one part at a time | 252, 268, 268 | 268, 285, 285 |

Neither changed by much, and reads are counted in steps of 67. Four parts at a time write 1,309 to 1,460 MB/s to the device, 86 to 96% of what `fio` did. On the faster
device above, objects of 256 MiB went up at 604. A lone part takes 29 ms, of which MD5 explains 11, and hashing twice as much a trip gained 0 to 6%. A member is sent its next
window only when it has answered for the last, so two windows in flight are what to try next.

Thumbnails beside a large object were run only on the busy machine, at a load of 80 on 32 cores, where they were outside the limits (112 and 217 ms beside reads, 77 and 150
beside uploads). That says nothing either way; `cargo xtask bench large-object` on a quiet machine would.

## A second look

Everything from here on was measured with builds of the dev profile, which is optimized but keeps its assertions. Runs lasted 2 to 4 s, and each option was
switched on and off in one build. "Shared" is a machine at a load of 60 to 200 whose disk others used too. No answer was wrong.

### A megabyte in 256 pieces

Why did `fio` itself write anything from 1,200 to 4,500 MB/s? A trace of the block layer showed a write of 904 KiB being issued, turned away, and issued again
when the one before it had completed. The virtual disk's queue has 256 places, and a request takes one for each physically contiguous piece of
its memory. So one batch from the heap fills it, and every read and commit waits outside. Six threads that write 904 KiB to six new files reached 1,213, 1,200 and 1,138 MB/s
from scattered pages, and **1,786, 1,781 and 1,863** from a huge page (shared, taking turns). It may also be why `fio` was fastest on a machine that had just started, whose memory is still in one piece.

Huge pages for the whole heap cost too much memory, and had shown no gain. Batches now borrow from 32 MiB of them (`50b87f8`), and use the heap when those are all lent.

| `archive`, 128 clients, operations a second | Without | With |
|---|---|---|
| Shared | 9,344 | 12,504 |
| Quiet, together with the next change | 16,693, 13,221, 13,498 | 14,999, 14,727 |
| Their p99 of first bytes, ms | 18, 24, 23 | 16, 15 |
| `thumbnails`, quiet, with these two and the loser below | 62,320, 64,979 | 65,935, 64,764 |

The 16,693 was the first run on that machine, when `fio` wrote 4,513 MB/s and not its later 2,617 to 2,769; the first run of another sitting gave 16,903. Leaving it out, the gain is
a tenth, from two runs each. Reading into huge pages, and copying out, gained nothing (13,890 and 13,804, against 14,597 and 13,383).

### Gets pass a queued write

The busiest key is overwritten twenty times a second, and behind large objects a commit takes 20 ms, so its gets waited for much of the time. Hard disks
already showed the value before. Flash now does too while 1 MiB is queued (`c455d80`). At 11,000 a second in an open loop, the p99 of
first bytes was 12 and 12 ms when it always did, and 36, 50 and 80 when it never did (quiet; other options differed between these runs). At 12,500, beyond what that build served within the limits,
it made no difference: 69 to 73 ms either way.

### The loser: allocating ahead

On ext4 a direct write into a hole holds the file's lock until the device is done, so writes go one at a time and reads wait for them. `88e5d90` allocates 32 MiB ahead of long writes,
and `83f060b` removes that again. Allocating beforehand had won two pairs on the shared machine by 15 and 17%, which is why I built it. On the quiet one it gave 13,030, 14,597 and 13,383 against 14,999 and 14,727,
and it lost two more shared pairs. The queue only moved into the device, where a read then took 3.1 to 3.8 ms and not 1.5.

A shorter queue for long bodies (1 MiB, not 4) gave 14,274, and a longer one (16 MiB) 14,682, which cannot be told from the rest.

### One large object again

I had taken the device for the limit, but with the disks in memory a lone upload was no faster (299 MB/s), and reads were 940 to 1,007.

- **Hashing waited for the upload, and the upload for hashing.** The hashing thread was given one batch of 0.3 ms at a time, by a task that was away for longer with each window. It now has
  a queue, and bytes go on to the replicas without waiting for it (`bdfacd7`).
- **Two windows are in flight** to a member that usually answers within 10 ms (`5cf43fb`). On simulated hard disks at 142 a second this changed nothing: 22 to 23 ms for
  first bytes and 63 to 65 for puts, with it and without, on three seeds.
- **A member reads a long body from its own flash** (`2995f92`), where it used to fetch it from the key's home for the sake of a cache that cannot hold it. A node that is no member
  still reads at about 1,100 MB/s, and in a large cluster most are not. More windows ahead, a task for each window and a larger socket buffer did not change that.

| One client, 128 MiB, quiet; MB/s from the median time | Before | Hashing, own flash | Huge pages too | Two windows too |
|---|--:|--:|--:|--:|
| Read, through the key's home and through another member | 1,872, 1,214 | 2,081, 1,759 | | |
| Put in one request | 383 | 512 | 528, 544 | 639, 636 |
| One part at a time | 305 | 377 | 349, 354 | 475, 440 |
| Four parts at a time | 736 | 741 | 705, 785 | 804, 728 |

MD5 alone does about 775 MB/s. In the test of 2 GB the node that grew most did so by 67, 56 and 52 MiB, of 144 allowed.

### The worse sitting

`cargo xtask bench large-object archive` then ran once, on a machine whose host was short of processors (they waited 6 s in the first scenario, and 14 s in the second). It had all the changes above.

| | | p99 of thumbnails beside it, gets and puts, ms |
|---|--:|---|
| 1 GiB read | 1,457 MB/s | 11, 19 |
| Uploaded, four parts at a time | **458** | 12, **128** |
| One part at a time | 119 | 19, **110** |
| In one request | 204 | **61, 163** |

| `archive`, where `fio` wrote 2,006 MB/s | Closed loop | Within the limits in an open loop |
|---|--:|--:|
| As defined | 9,202 | 8,309 (13 and 55 ms): 46% of `fio`, **missed** |
| Uniform, ten times the cache | 9,511 | 5,728 (9 and 48 ms); not 7,609 (23 and 102) |
| 85% full | 7,181 | 5,716 (10 and 46 ms) |

Twenty puts were refused and eight gets lost their connection, in runs that I did not keep apart, and I could not make the second happen again. I do not know why this sitting was so much slower. It was probably not the code: on the shared machine that
build and the one before put 256 MiB in the same time (565 ms, against 582 and 549) with thumbnails beside them at 10 to 11 and 25 to 31 ms, and 1 GiB went up at 417 MB/s beside 14 and 47.

### What binds now

Both the device and the processors. At 15,000 a second the device wrote 1,550 to 1,600 MB/s and read 350 to 440, where `fio` does 2,600 with no reads or flushes beside it, and 13 of 16 cores were busy.
The profile is flat: waking threads 13%, copies 16%, MD5 7%, AES 5%, CRCs 3%. Within the limits, an open loop reached 11,000 and not 12,500.

The log is one chain, so a small put waits for every long body that is ahead of it. Next I would give long bodies an extent of their own, which only their own commit waits for, and let copies be encrypted in place.
