# What the store of one disk costs

From `cargo run --release -p cairn-store --example store-bench`. Counts and `hdd` times come from a
simulated disk in simulated time, and repeat exactly. The rest was measured on ext4 on a virtual disk
shared with other work, at a load of 30 to 240 on 32 cores, so those times are rough.

| Target | Measured | |
|---|---|---|
| A batch of puts costs one flush | 129 batches, 128 flushes | met |
| An uncached small get costs one read | 611 gets, 611 reads | met |
| Large puts reach 80% of `fio` | medians of 83% to 110% on a quiet machine | met |
| At most 4.5 bytes written per byte, uniform | 4.49 with objects of 20 to 40 KiB | met, barely; **missed** for thumbnails |
| At most 3.0, skewed | 2.66 | met; **missed** for thumbnails |
| At most 80 bytes of index an object | 71.9; the whole process grows by 82 | met for the index alone |
| 5 million objects serve within 2 s | 0.3 to 1.1 s; 1.8 to 1.9 s on the `hdd` profile | met |
| 45 million work with a tenth cached | yes, with 10.4% | met |

A burst that finds the disk idle costs two flushes, because its first put does not wait for the
others. Fifty clients in a closed loop average 25 to a batch for the same reason. A short wait before
sealing might double their rate; I did not try it.

## Chained commits against a barrier for every edge

The barrier mode has since been deleted. Commit 800fa047 has it, as `Config::barriers`.

One disk on the `hdd` profile, 10% full, objects of 4 to 32 KiB, Poisson arrivals for 300 s, no cache
of objects. Times are p50 / p99 in ms. The barrier mode writes chunks, their record and a write
pointer, with a flush after each.

| Gets, puts a second | Chained: put | get | Barriers: put | get |
|---|---|---|---|---|
| 0, 1 | 8 / 13 | | 45 / 86 | |
| 25, 17 | 15 / 42 | 7 / 21 | 71 / 130 | 10 / 26 |
| 50, 33 | 21 / 76 | 11 / 35 | 102 / 198 | 14 / 39 |
| 75, 50 | 40 / 143 | 19 / 58 | 147 / 336 | 21 / 61 |
| 100, 67 | 87 / 285 | 34 / 106 | 254 / 731 | 35 / 111 |
| Puts a second, 1 in flight | 123 | | 22 | |
| Puts a second, 64 in flight | 2,722 | | 664 | |

Barriers miss the 100 ms limit for puts at a quarter of the peak; chaining holds it to half. Gets
hardly notice, as group commit lets either mode fill whatever time they leave. The last row of loads
is Lanternfold's peak for one disk, and chaining misses both limits there too: the disk is 99% busy,
82% of the time seeking. Only a cache that takes about half of the gets, or fewer commits, can fix that.

## Two reclamation policies

4 GiB, with bodies taking 85% of it, aged by six turnovers. Objects have 20 to 40 KiB, and extents
4 MiB. "Skewed" sends 90% of overwrites to 10% of the keys. All writes count.

| | Uniform: greedy | cost-benefit | Skewed: greedy | cost-benefit |
|---|---|---|---|---|
| Bytes written per byte put | 4.45 | 4.49 | 4.16 | **2.66** |
| Of which moved | 3.33 | 3.37 | 3.06 | 1.59 |
| `hdd`: puts a second, 32 in flight | 207 | 204 | 220 | **329** |
| `hdd`, 25 gets and 17 puts a second: put p99, ms | 47 | 48 | 48 | 46 |
| `hdd`, 50 and 33: put p99 | 303 | 562 | 116 | 101 |
| `hdd`, 50 and 33: get p99 | 48 | 48 | 45 | 42 |

Cost-benefit gives up 1% where there is nothing to separate and gains 36% where there is, so it is the
default. The long tail of puts at half the peak appears when reclamation needs about the eighth of the
disk's time that background work is guaranteed (it took 12%); I take it that puts then wait for room.

Run again at commit a1242dc, after the work on hard disks, the first row was 4.44, 4.45, 4.13 and 2.65.

**The first attempt missed:** 4.58 (greedy 4.54), with 511 extents of 8 MiB and objects of 40 to 80 KiB.
Theory gives 3.52 with no reserve, and the curve is steep, so each extent held back shows. Rather than
shave reserves that keep a full disk from deadlocking, I doubled the default number of extents, which
halves the share of the fixed ones. That gave 4.49, though with objects half the size, and 2.82 became
2.66.

**Small objects still miss.** With 4 to 32 KiB (measured only with the 8 MiB extents) it was 5.49 uniform
and 3.18 skewed. By my arithmetic the index is the cause: it is stored twice, and room to merge it is
always kept free, which together take over 2% of such a disk. Making that room only when a large merge
is due is what I would try next.

## The index

Keys have 40 bytes, such as `u0041523/photos/2025/07/3fa94c0be112.jpg`, and arrive in random order.

At first the store counted 78.9 bytes an object, and a fresh process grew by 80.6 to 81.0. Four bytes of
each entry said only that it was an ordinary one, so those got an encoding of their own. The store now
counts 71.9 after a restart. The process grows by 80 to 83 (87 and 93 on the `hdd` profile), which is no
better than before, because in between it gained a pool of I/O buffers: up to 32 MiB for all its disks,
or 6.7 bytes an object here. The rest I put down to memory that recovery freed and the allocator kept.

Restarts were timed with the log just short of a checkpoint, up to the first get and put. The whole
index is resident after about 4 s, or 19 s on the `hdd` profile.

**45 million objects** of 16 bytes, in one run, on tmpfs (22 GB): the index had 2,891 MiB and the cache
300 MiB. It served 2.4 s after an unclean stop. A get cost 1.90 reads, an overwrite 0.90, and a put of a
new key 0.01, thanks to the filters. A scan and an audit agreed with what was put. Loading took 33
minutes, at 22,600 puts a second against 54,000 for 5 million. Half of that CPU is the lookup before
each put, which searches every run's directory, through keys that are each their own allocation,
before it can consult a filter. One filter for each run, or packed directories, should remove most of it.
[A packed directory removed about 40%](many-objects-and-many-disks.md#finding-a-keys-leaf) at ten million.

## Large puts

Objects of 256 MiB, alternating five times with `fio` on the same file, which used the same size of write,
writes per flush and bytes in flight. The shares are medians, for one upload and for four.

| | Ours, MB/s | `fio` | Share |
|---|---|---|---|
| First version (load 28) | 1,060–1,680 | 1,210–2,500 | 67%, 73% |
| With a pool of buffers (load 65) | 1,060–2,520 | 1,690–3,330 | 72%, 85% |
| Final, with the smaller extents (load 200–230) | 550–1,230 | 1,070–2,990 | 61%, 46% |
| The same, ten minutes later (load 160–220) | 930–1,090 | 1,030–1,310 | 87%, 83% |

The first profile was full of page faults: each batch's buffer came fresh from the kernel and went back.
The pool removed those, and what remains on the submitting thread is checksums and one copy, about
0.15 s for a gigabyte. But the last two rows are the same code, so the noise is larger than the gap to the
target, and in the run where `fio` was faster we were well under 80% of it. This needs a quiet machine.

On one (commit 0f90c12, six runs of five alternations each), the medians were 96, 99, 105, 106, 106 and 110% for one upload, at
1,850 to 2,730 MB/s, and 83, 85, 88, 92, 96 and 98% for four. The worst single pair was 72%. Four uploads are slower than one, which we
have not looked into; they share the store's lock while batches are copied.

## Measured again

At 0c994ab unless a row says otherwise, in the development profile, on a shared machine at a load of over 100.

| Target | Measured | |
|---|---|---|
| A batch of puts costs one flush (169f497) | 129 batches, 128 flushes | met |
| An uncached small get costs one read (169f497) | 611 gets, 611 reads | met |
| Large puts reach 80% of `fio` | Medians of 144% for one upload and 118% for four; the worst pair was 87% | met |
| At most 4.5 bytes written per byte, uniform | 4.28 with 20 to 40 KiB. With 4 to 32 KiB, 4.61 on 4 GiB and 4.43 on 8,000 MiB | met, but for small objects on a small disk |
| At most 3.0, skewed | 2.56 with 4 to 32 KiB; greedy gives 3.72 (996a6a8) | met |
| Both, on a hard disk of 4 GiB | 4.73 and 4.21, as it keeps a reserve for peaks | **missed** |
| At most 80 bytes of index an object (169f497) | 71.5 to 72.9, and 77 to 78 for the whole process | met |
| 5 million objects serve within 2 s (169f497) | 0.61, 0.61 and 0.85 s; 2.19 s on the `hdd` profile | met, but not on that profile |
| 45 million work with a tenth cached | Yes, with a cache of 10.4% | met |

[Room on a full disk](room-on-a-full-disk.md) has the rows on amplification. The first restart came after a load that had left twelve runs, and its process grew by 122 bytes
an object, of which the store counted 55. I did not look into it.

A first run of 45 million, on tmpfs, was stopped when the machine ran short of memory. A second, on a file, had an index of 2,890 MiB and a cache of 300 (401 in all). It served 1.05 s after an
unclean stop, a get cost 1.91 reads, and a scan and an audit agreed.

With 9 million the index had 595 MiB and
the cache 60 (81 with the directories and the newest updates). It served 0.37 s after an unclean stop; a get cost 1.90 reads, an overwrite 0.90 and a new put 0.01; and a scan and an audit agreed.

The comparison of commits was run again too, now that the simulated disk has a clock and so gets the elevator (996a6a8). These are p99 in ms:

| Gets, puts a second | Chained: put | get | Barriers: put | get |
|---|--:|--:|--:|--:|
| 25, 17 | 42 | 21 | 129 | 25 |
| 50, 33 | 69 | 34 | 194 | 37 |
| 75, 50 | 86 | 78 | 275 | 86 |
| 100, 67 | 152 | 199 | 460 | 204 |
| Puts a second, 64 in flight | 3,108 | | 670 | |

The times of the two reclamation policies on the `hdd` profile, further up, were not taken again. They are from before the elevator.

## Block devices and the page cache

By hand, at 996a6a8. A `cairn dev` cluster had as its three disks a loop device with sectors of 512 bytes, one with sectors of 4,096, and a file on a ramfs. The nodes reported
direct I/O on the first two and buffered I/O on the third. It took 61 files from the AWS CLI and enough overwrites to start reclamation, with no failure, and then a SIGKILL of
everything under load. `cairn check-disk` found no damage on any of the three, and after a restart the files came back identical.

`check-disk` refused a device that a node had open, a mounted one, one that held ext4 (whose bytes stayed as they were), and one that had been cut short. It opened one that had
grown, and a read-only one. No real drive has been tried.
