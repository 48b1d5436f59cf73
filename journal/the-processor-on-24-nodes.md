# The processor on 24 nodes, and long gets

**The problem.** The review of commit 13063706 found it serving 14% fewer `thumbnails` for a core than the first version, 8fd3ddf. On 24 nodes an operation cost three times what it did on three,
and gets of 16 to 128 MiB came at half the speed of one of 2 GiB.

| Aim | Result |
|---|---|
| 1.5 times 13063706 for a core on 24 nodes, in the packages | **Missed:** 1.07, 1.19 and 1.17, with a plain build. [The build by profile failed](#the-build-by-profile). |
| As much for a core as the first version, on four nodes | **Missed:** 0.92, 0.84 and 0.89 |
| `archive` within a fifth of the device's limit | Met, narrowly: 91, 82 and 83% of `fio` |
| One large object as quickly as MinIO | Met on four nodes, but not for a get through a node that has no copy |

## Each change by itself

A quiet 32-core virtual machine had 24 nodes of two disk files on 16 cores, and `cairn bench --clients 128` on the other 16, for 4 s on a fresh cluster each time.
One build was switched by settings, and the rows took turns in three rounds. No request failed and no answer was wrong. Each row has the changes above it too.

| `thumbnails` | For a core-second, each round | Over the row above |
|---|---|--:|
| 13063706 | 1,085, 1,114, 1,090 | |
| 4390e18b, where this began | 1,185, 1,224, 1,109 | 1.09, 1.10, 1.02 |
| Code and heap in huge pages | 1,196, 1,244, 1,175 | 1.01, 1.02, 1.06 |
| A delete with one flush | 1,189, 1,237, 1,170 | 0.99, 0.99, 1.00 |
| The caller writes to a quiet connection | 1,193, 1,300, 1,267 | 1.00, 1.05, 1.08 |
| A shelf of freed blocks for each thread | 1,246, 1,379, 1,304 | 1.04, 1.06, 1.03 |

I had expected the features since 13063706 to have cost something, but that build sent 9.4 packets an operation and not 10.7, and was the cheaper one.

- **Huge pages** gained less than the review's 8%, and take 29 MiB a node. A node with a small cache does without, so that 150 of them still fit on one machine. The p99 did not rise, [as it once had](many-small-cuts.md#the-allocator) on a busy machine.
- **The delete** gained no processor time, as under load the note of its date mostly shares a flush anyway. It stays because an idle disk now flushes once for it and not twice.
- **The caller's own writes** had [lost before](many-small-cuts.md#who-writes-a-call), on saturated nodes of one thread, when up to three calls could be out. Now only one may be. Packets did not rise here. Such nodes were not timed again.
- **The shelf** had been left out for its `unsafe`, and **is left out again**; commit 5248d110 has it, with tests. An allocator of our own puts every byte of every object at the mercy of 130 new lines, and two equal builds differ by about as much as it gains. All later figures of this page were taken with it, so expect 3 to 6% less for a core.

## What is left

An operation still takes about 800 µs, half of it in the kernel, with 14 switches of threads on the whole machine. On ten busy nodes, before the changes, it made 6.3 writes to sockets, 6.0 reads,
3.9 polls, 4.1 calls of `futex`, 0.57 flushes of a disk and 0.37 of the note.

I guessed that the note's way through the page cache was dear. It is not. In a small C program on the busy machine, a save took 198 to 220 µs of processor as it is, 188 to 212 without the `stat`, and 185 to 206 as one direct
write. Each way sleeps three times for the virtual disk, so the note stays as it is. Asking fewer replicas, or a put of one round trip, changes the protocol, and was not tried.

## The build by profile

5238bd7e has `cargo xtask pgo`, and makes that the build of the Debian package and the image. It builds Cairn with counters, loads two clusters of it, and builds it again without LTO.
The first two steps work. In the third, **rustc 1.95 dies of SIGILL** in `cairn-node`. Linking the same profile with lld's thin LTO failed too, and a build for fat LTO crashed before it reached its link. It was tried with one profile.

I had landed it after a run that was cut off in the third step, and took it out again. So **its gain here is unknown**. The review measured 1.12 to 1.20 at 13063706, which with the rest would make about 1.35.

`lto = false` still runs thin LTO among a crate's own units of code, and [thin LTO with a profile has crashed before](hunting-seeds.md#a-profile-guided-build). So try `codegen-units = 1` next, with or without fat LTO. That is a guess, [which later held](flash-measured-again.md#the-build-by-profile).
A compiler that crashes on some profiles may also miscompile on others, so such a build should pass the tests on real processes before it is shipped.

## Long gets

The first get of a large object copied all of it into the cache, which took 20,000 page faults for 128 MiB. And a member fetched the body from the key's home, though it had it too. Only a body of over half the cache was read from
the member's own disk, which is why 2 GiB was quicker. On flash, a body of over 8 MiB is now neither cached nor relayed to a member.

A node that has no copy must still relay. Its stages hardly overlapped: the get took 200 ms, and little more processor time than that. I had it ask for five windows ahead and not two, while memory is plentiful. **That was taken out again,** as a test showed that its client was charged for only four in all; commit d068015d has it.
And a connection wakes a second thread for each 512 KiB of long steps, since tokio leaves the other sockets unwatched while the thread that it woke is at work.

| Four nodes, one client; ms in each round | Get 16 MiB | 128 MiB, the middle member | 128 MiB, relayed | Put 128 MiB |
|---|---|---|---|---|
| 13063706 | 35, 36, 56 | 208, 204, 245 | 216, 237, 287 | 242, 245, 255 |
| Not cached, and from the member's own disk | 17, 19, 20 | 100, 118, 118 | 212, 206, 233 | 240, 247, 255 |
| Five windows ahead too | 14, 16, 20 | 79, 98, 127 | 149, 172, 202 | 244, 235, 256 |
| **A second thread too** | 13, 18, 20 | 87, 110, 120 | 138, 167, 176 | 244, 251, 251 |
| Puts with three windows in flight and twice the queue for MD5 | 16, 16, 20 | 85, 101, 101 | 141, 145, 158 | 239, 241, 246 |
| MinIO, through its quickest and its slowest node | 22, 24, 23 | 128, 133, 122 | 179, 177, 168 | 256, 265, 253 |

The two middle columns are single gets of one object through each node, and I took the slowest for the relay. The last change does not touch gets, so its row shows the noise, and the second thread's gain is within it. That stayed for `archive`, below.

**Large puts were never at half of MD5 on a quiet machine.** The hash alone takes 200 to 206 ms, so they are at 81 to 84% of it. The deeper queues gained 2 to 4%, for more memory, and were left out. A put takes 1.0 to 1.2 s of processor, against MinIO's 0.7,
as it stores three copies and not two, and encrypts them on the way. So where cores are short MinIO is ahead.

## Beside older builds and MinIO

The same machine type, with four nodes of one disk file unless it says otherwise, and runs of 3 or 4 s. The build is d068015d before its last rebase, with switches for the variants. No answer was wrong. Only MinIO failed requests: 201 deletes in one run.

| `thumbnails`, each round | A second | For a core-second |
|---|---|---|
| 8fd3ddf | 47,973, 48,880, 44,456 | 3,672, 3,776, 3,409 |
| 13063706 | 42,557, 41,552, 37,160 | 3,136, 3,090, 2,753 |
| **This** | 46,057, 43,514, 42,107 | 3,363, 3,175, 3,047 |
| MinIO, with 5,000 objects and not 20,000 | 3,782, 3,270, 2,914 | 274, 238, 211 |
| 13063706 on 24 nodes | 15,402, 15,377, 14,014 | 1,122, 1,108, 1,017 |
| **This** on 24 nodes | 16,558, 17,972, 16,412 | 1,195, 1,317, 1,192 |

| `archive`, 3,000 objects | A second | Device written, MB/s | Device read | Clients put | Clients got |
|---|---|---|---|---|---|
| 13063706 | 12,444, 13,421, 13,141 | 1,489, 1,414, 1,538 | 84, 68, 66 | 486, 459, 496 | 2,179, 2,178, 1,762 |
| This, without the second thread | 13,514, 11,489, 12,949 | 1,521, 1,350, 1,544 | 75, 89, 137 | 498, 431, 484 | 2,072, 1,741, 1,973 |
| **This** | 13,324, 14,784, 14,836 | 1,439, 1,477, 1,435 | 103, 41, 88 | 474, 484, 477 | 2,302, 2,266, 2,422 |
| MinIO | 2,780, 2,523, 2,703 | 217, 210, 209 | 112, 108, 101 | 90, 85, 86 | 592, 431, 508 |
| `fio`: four new files, direct, 1 MiB, four deep | | 1,583, 1,802, 1,737 | | | |

Cairn writes 3.01 to 3.05 bytes for each that is put, and reads 0.02 to 0.04 for each that is got, as most of this small population is in cache. So there are no bytes to save, and the device writes no more than it did.
The second thread won two rounds and lost one, and each run had other objects, so that gain is not proven. Nearly 14 of the 16 cores were busy too. On a new machine whose virtual disk had never been written, the first run had served only 4,207 a second,
which may be why the review found 4,170. For these runs 18 GB were written first.
