# The time that a write takes

**The problem.** With 128 clients, `thumbnails` was [bound by the time of a write](cpu-per-request.md#what-binds-now): 4.2 ms against 0.9
for a get. I expected to find that time in the device, and to remove it there. **Most of it is not there**, and the two changes that were kept
gain a few per cent each. The aim of 15 times the best other store is not reached by them.

Unless it says otherwise, a figure is from a quiet 32-core virtual machine, with `cairn dev` on 16 cores and `cairn bench --clients 128` on
the other 16. Runs lasted 2 s, each with a fresh cluster and new data. One binary, built without link-time optimization and with timers in it, was
switched by settings, and the variants took turns. There were three sittings on different hosts, and one configuration gave from 53,683 to 61,950 within
one of them, so **compare only figures in the same place of two lists**. No request failed and no answer was wrong. Shares of processor time are mostly from profiles on a busy machine.

## Where it goes

| A write, mean µs | 128 clients | One client |
|---|--:|--:|
| Asking two members for the version | 740 to 880 | about 170 |
| From sending the commit to the second flush | 2,700 to 2,820 | |
| of which in the store, waiting for the last batch and then its own | 2,200 | 660 |
| From there to the third member's flush or receipt | 670 to 830 | about 100 |
| One commit: the write, the flush, and sealing the next and waking those who waited | 370, 760, 105 | 160, 360, 40 |

A trace of the block layer showed that a commit into a sparse file is four requests, one after the other: the data, a leaf of the file's tree
of extents, its inode, and the flush. (This ext4 has no journal.) Over blocks that were written before it is the first and the last, and now and then the inode.
`fio` agreed, though on a busy machine and in single runs of 1 s. With six files and 160 KiB a commit, one took 1.74 ms over holes, 1.97 over blocks
from `fallocate`, and 1.05 over written blocks. With `O_DSYNC` it took 1.39 and 0.83, with the same requests to the device, which has no forced unit access.
So I built no durable write: it would spare only the store's step between the write and the flush, which is 15 µs.

Before building anything I measured what the best case of each idea could give.

| ops/s | | Beside |
|---|---|---|
| Disks in memory | 53,419 | 53,683 |
| Disks written beforehand | 54,860, 65,862 | 53,683, 61,950 |
| Disks' threads with a time slice of 100 µs, so that they preempt | 57,961, 61,628 | 58,715, 61,950 |
| Not waiting for the third member at all (unsafe) | 64,444, 66,876 | 58,715, 61,950 |

With the disks in memory a put still took 4.1 ms. What the device gave up was spent in queues for the processors, and on more and smaller commits.

## Receipts that cost no packet

The largest bound was for the third member. [Asking it](acknowledging-a-put.md#received-is-a-question-not-a-second-answer) comes only after a timer
of a millisecond, so five writes in six waited for its flush. Sending the question right behind each commit removed the wait and lost throughput
(55,860 against 58,715), as it is two more answers for each write.

But a busy node answers each of its peers thousands of times a second. So when a store has taken a commit, its node adds eight bytes to the next answer
that it gives the coordinator's node, for whatever call. The coordinator looks for them once it has its quorum, and found them for 91% of writes. Otherwise it goes on as before.
The rule is unchanged: a receipt is the old answer, sent unasked. A commit that has to wait for room gets none, and a test fails if it does.

| | Without | With receipts |
|---|---|---|
| ops/s, second sitting | 47,717, 48,658, 52,397 | 55,776, 51,674, 61,402 |
| ops/s, third sitting | 58,983, 59,558, 56,846 | 58,430, 62,054, 56,628 |
| A core-second, both | 3,552, 3,650, 3,909; 4,326, 4,392, 4,260 | 4,062, 3,788, 4,503; 4,317, 4,502, 4,202 |
| p99 of puts, ms, both | 12.4, 12.3, 11.6; 9.7, 8.1, 9.3 | 8.2, 9.9, 6.9; 7.6, 7.2, 7.6 |
| Hard disks in simulated time, `archive` at 142 a disk: p50 and p99 of puts | 26, 69 | 25, 68 |

The rate gained from nothing to 17%, and 5% at the median; I do not know why the sittings differ. The tail was better in all six pairs. Waking the coordinator when a late
receipt arrives gained nothing more (54,896, 53,922 and 62,436 in the second sitting), and was dropped. In a large cluster two nodes have
less to say to each other, so fewer receipts will come in time. That was not measured, and neither was `archive` on flash.

## Zeros ahead of the log

Reusing extents early would give written blocks for nothing, but only to data that dies within seconds, as the benchmark's does and an archive's does not. So that was not built.
Instead a small write into a hole is sometimes lengthened with zeros, which the next commits overwrite. It is done in the device layer, where the store cannot tell. The file system's
word that there is a hole is only a hint: the range is read first, and no other write may be under way. That is why all writes now go through threads, and the ring only reads.

The first version did it whenever it could, and gained nothing under load: 59,353 against 58,715 with 512 KiB, 52,966 and 60,282 against 53,683 and 61,950 with 1 MiB, and 55,758
with 4 MiB. It doubles the bytes written, and this device does one thing at a time. It would also halve the throughput of a volume that is sold by the byte. So it now may take only a third
of the time that flushes take, which also turns it off in memory.

| ops/s, with receipts | Without | With zeros ahead |
|---|---|---|
| `thumbnails`, second sitting | 55,776, 51,674, 61,402 | 53,472, 52,512, 63,272 |
| `thumbnails`, third sitting, with buffers in huge pages | 58,430, 62,054, 56,628 | 62,415, 64,616, 58,048 |
| 12 disks a node | 47,986, 46,382, 45,298 | 52,376, 51,692, 49,042 |
| Uniform, ten times the cache | 42,892, 39,049, 41,053 | 43,322, 41,292, 41,426 |
| One client, median put in ms | 1.70, 1.47, 1.77 | 1.53, 1.35, 1.61 |
| `archive` | 15,071, 16,154, 14,810 | 15,180, **14,875, 13,932** |

`archive` may have paid. The measured version primed after any four small writes in a row, which under `archive` added about 1% to the bytes (counted on a busy machine). It now goes by
the mean of the latest writes, which for `archive` is four times the limit or more. That last change was not timed.

With all three nodes on 2 cores and 64 clients, on a busy machine, receipts and zeros together made no difference that shows: 9,044, 8,255 and 9,448 against 7,575, 8,326 and 9,888.

## How long a batch waits

The loser is eef298a: it seals and writes the next batch while the last is being flushed, where we wait until that is durable. In [three earlier pairs](cpu-per-request.md#what-failed) it
lost 2 to 10%. I tried it again because it might win over written blocks. In single runs it gave 55,294 over holes and 59,238 over written blocks, against 53,683 to 61,950 and 54,860 to
65,862 for the plain rule in the same sitting. It made about half as many writes again and no more flushes, and a write spent 1,476 µs in the store against 1,220 and 1,326. So the simpler rule stays.

## Reads that miss the cache

With data ten times the cache, the ring's thread and waking it are a tenth of the processor time. The store's own steps for a read are 3%. A ring belongs to its thread, so I tried the kernel's older
asynchronous interface, in which the caller submits and the interrupt posts the result. That loser is ecdb916.

| Uniform, ops/s | The ring | Submitted by the caller |
|---|---|---|
| Collected by a thread | 33,874, 33,210, 43,550 | 35,380, 35,579, 44,014 |
| Collected by the runtime's event loop | the same | 36,270, 36,637, 43,327 |
| The same, with zeros ahead, and threads where that commit has the ring | 43,322, 41,292, 41,426 | 46,012, 41,283, 44,202 |

**It is the faster one**, by 6% at the median and by nothing in two pairs of six. It was not kept, by reasoning. The call can wait for the file system to read its own metadata, and then a stalled disk holds a thread that serves all the others.
A busy runtime also collects late, and the store tells a hard disk from flash by such pauses. And it needs a second interface behind it, since the kernel refused 28% of the reads, which I put down to a write into a hole holding the file's lock.

## What binds, and next

The processors bind, with 13.5 of 16 busy and the rest lost between wake-ups. The disks' threads are a tenth of that time, mostly in the kernel. The store's own code is flat: 2.8% to update the index,
of which 1.2 is its ordered tree, 2.2% to look keys up, and 1.3% to seal batches. I changed none of it.

The version query is a fifth of a write's time and one of its three calls to other nodes. A guessed version is safe if a quorum had nothing higher when it arrived. When that fails, the coordinator must
learn whether anybody has read the guess, and today nothing records it. That is a change to the protocol and its model, and is what I would try next.
