# Large objects on flash

**The problem.** `archive` on an SSD had been measured at 9,386 operations a second, where three times the best other store is about 12,500, and
at 0.89 of our own baseline. Only 9.4 of 16 cores were busy, and nobody knew what it waited for.

Figures are from quiet 32-core virtual machines unless they say otherwise: three nodes with two 4 GiB disk files each on 16 cores, all on
one virtual device, and `cairn bench --workload archive --objects 6000 --clients 128` on the other 16, for 5 s after 1 s, on a fresh cluster each time.
No answer was wrong. One build differs by a tenth between runs, so I steered by the bytes that the device moved for each operation.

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
In [the final comparison](baseline.md#the-final-comparison) the new build ran at 1.27 times the baseline.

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
before puts have to wait, which on so small a disk is 24 MiB, and I take that for the cause of the slow puts. A large disk keeps a 256th of itself. Next I would have long bodies wait for room sooner than short ones.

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
