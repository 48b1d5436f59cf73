# The slowest requests while something fails

## The first runs, on flash

`cargo xtask bench` on a quiet machine, one run each: four nodes sharing 16 cores, `thumbnails` at half of peak (about 25,000
ops/s) through three of them, for 20 s with the fault at 5 s. The build was release without LTO, from before the work on the hot path, and had
the pacing that is described below. The targets are no failure, 100 and 500 ms in the worst second, and 50 and 100 ms overall.

| Fault | Failed | Worst second's p99: get, put, ms | Whole run's p99 | |
|---|--:|--:|--:|---|
| node paused for 10 s | 0 | 80, 125 | 41, 70 | met |
| a disk 100 times slower | 0 | 97, 212 | 26, 61 | met |
| node killed | 0 | 217, 245 | 58, 91 | **missed** |
| node killed and rebuilt, in 11 s | 3,570 | 252, 348 | 125, 237 | **missed** |

I had expected to have to tune hedging, and did not touch it. In the runs with a kill and with a slow disk the gets' worst second was
the third, *before* the fault. I did not find out why; the host was also taking processor time from the first of them. With a pause, the
worst seconds were those in which the node came back and caught up.

## Copies take the processors

The rebuild's miss is real: its worst second is the one in which copying begins, and the failures are [refusals](refusing-without-starving.md).
Copies are paced by each disk's own latency, which on flash may not see a queue for processors. And the allowance starts from 2 GiB/s,
so halving it takes most of a second to have any effect.

I tried having copies also yield when more than 32 inquiries were waiting 5 ms on average, and halving the rate actually used (commit
91cd059). On a busy machine the worst second's get p99 was 999 ms with it, and 303 and 1,180 ms in two runs without: noise. On the quiet
one it missed, as above, and there was no run without it to compare. So it was taken out again.

Next I would profile the first seconds of a rebuild, as the index passes and comparisons are not paced at all, and start the allowance
from its floor.

## Copies start gently, and yield to the node

The allowance now starts from its floor, is never more than twice what is used, and also halves while more than 64 inquiries wait at the node.
The scenarios now bring the node back after 10 s and run on while it catches up. These are all the runs on the quiet machine, in release, at
28,000 to 41,000 ops/s, which was half of each cluster's peak. The code changed between them, and the old code was not run beside them.

| Fault | Failed | Worst second's p99: get, put, ms | Whole run's p99 | |
|---|--:|--:|--:|---|
| node killed and restarted | 0 | 40, 54 | 12, 29 | met |
| the same, on later code | 0 | 7, 65 | 3, 11 | met |
| node paused | 0 | 57, 102 | 17, 51 | met |
| a disk 100 times slower | 0 | 41, 215 | 12, 36 | met |
| rebuilt in 19 s, from one source a partition | 0 | 266, 313 | 131, 279 | **missed** |
| rebuilt in 11 s, from both | 0 | 262, 330 | 84, 220 | **missed** |
| the same with disks in memory, 9 s | 0 | 132, 200 | 61, 107 | **missed** |
| later code, 7 s | 0 | 60, 109 | 21, 46 | met |
| the same again, 15 s | 29,886 | 1,802, 518 | 229, 334 | **missed** |
| with index passes resting, 17 s | 6,547 | 799, 371 | 193, 279 | **missed** |
| the same again, 11 s | 0 | 426, 313 | 146, 237 | **missed** |

**A rebuild on flash is still missed, and can still get requests refused. I did not find what binds.** In the first of these the copying was at its
floor throughout, so slowing it further is not obviously the answer. In the run with most failures the median get took 3 ms or less, gets were slower than puts, and
throughput fell by a quarter for three seconds, which suggests the one device that all disks share. Three of the last four runs also had processor time taken by
the host, but not that one. Next I would record each disk's read and flush times by the second, and give a node's copies one allowance between them.

A wrong guess: small spikes came every four seconds, as checkpoints do, so I took passes over the index to be hogging the store's lock. No single step
took over 4 ms of processor time. Making the passes rest between slices, and pacing a round's listing (commit 9622c42), gave the last two rows, and was
removed. With it, two simulator campaigns also did not end and one had a violation whose seed I failed to keep. I did not establish that it was the cause.

## What bound the rebuild

This time I instrumented a scratch build, and printed for each second the count, mean and maximum of every store step, device request, call, poll of a task and wait
for a thread. With disks in memory on a shared machine, three runs had worst seconds of 63, 172 and 67 ms, always as a round began or as small objects were copied. A profiler also started in the worst of them.

| Suspect | Seen in those seconds |
|---|---|
| The store's lock | No step took over 9 ms. |
| The device | Reads and writes took under half a millisecond on average, as before the fault. |
| Vows, new epochs, behind records | A few hundred in all, and none over 24 ms. |
| One connection's task | At most 56% busy. |
| **The node's threads** | Steps went from 80,000 a second to 210,000 or more, and copies from none to 30,000. A vote that took 0.1 ms to serve took 2 to 9 ms to come back. |

So it was processors, although the machine had some to spare. Each node has a quarter of them, so with one dead, half of peak is two thirds of what is left,
and joint quorums add a quarter to the votes. Then six disks began 24 listings at once, which nothing paced. Copies were paced by bytes, so when a round passed from
large objects to small ones the same allowance bought thirty times as many. The refusals, I infer, followed from that: a backlog makes clients open thousands of
connections, a node serves less with those than without, and a line that had stood for one second was taken for overload.

Rounds now run *in spare time*. The time of each poll is charged to an account of the node's, and the task rests when that is overdrawn. The account gets what would
fill the threads to 70%, going by the runtime's own count of their busy time, and never less than a twenty-fourth of them. That needs no threshold in milliseconds and no guess at what an
object costs. I considered a second runtime at low priority, but its threads would hold the stores' locks while they waited for a processor. Slowing down
when clients queue, as the allowance of bytes does, acts only once they have.

On a quiet machine, one build with the rests on and off, in release without LTO and with the instruments in, at 27,000 to 29,000 ops/s:

| Rests | Failed | Worst second's p99: get, put, ms | Whole run's p99 | Rebuilt in |
|---|--:|--:|--:|--:|
| on | 0 | 17, 58 | 10, 25 | 11 s |
| off | 0 | 297, 395 | 93, 253 | over 12 s |
| on, and a connection's task yields after 64 calls | 0 | 52, 130 | 13, 74 | 10 s |

The host took three cores' worth of time in the second row's worst second, which flatters the difference; its other bad seconds were 72 and 54 ms. The third row's change
showed no gain here or under overload, and was not kept. Its worst second was the device's, with a flush of 88 ms.

Then the code as it landed, without instruments, on a quiet machine at 29,000 to 33,000 ops/s. These are all the runs. They were shorter than the benchmark's: a fault lasted 4 s, and the node
then came back. The rebuilds had 4,000 objects of `archive` to copy besides the load's own, and the old code was not run beside them.

| Fault | Failed | Worst second's p99: get, put, ms | Whole run's p99 | |
|---|--:|--:|--:|---|
| rebuild, unfinished when the run ended 13 s after the kill | 0 | 21, 68 | 11, 30 | within the limits |
| rebuilt in 12 s | 0 | 28, 63 | 9, 30 | met |
| rebuilt in 12 s | 0 | 34, 66 | 9, 31 | met |
| paused | 0 | 13, 61 | 7, 25 | met |
| killed | 0 | 7, 55 | 5, 15 | met |
| a disk 100 times slower | 0 | 14, 225 | 11, 27 | met |
| killed, with `archive` at 6,000 ops/s | 0 | 74, 131 | 42, 84 | met |
| rebuild, with `archive` at 7,300 ops/s, unfinished after 11 s | 0 | 1,036, 291 | 164, 242 | **missed** |

**A rebuild under `archive` is missed on that machine.** Processors were half idle and the median put took 100 ms. The load alone writes over a gigabyte a second to the one device that all eight disks share, as
the peak was taken over only two seconds. With disks in memory on a shared machine, at 11,000 ops/s, the same gave 49 and 84 ms in the worst second and 28 and 54 overall (and 43 puts found no room, as those disks were of 768 MiB). So I take it to be the
device, but I did not time it in that run. Next I would, and give all copies on one device one allowance.

On a shared machine with disks in memory, two more kills had worst seconds of 14/73 and 46/86 ms, one more pause 19/75, and two more slow disks 94/227 and 17/211. Nothing failed. The first slow disk's run lasted only 8 s, and **missed** the whole run's limit
for puts, at 121 ms. A slow disk costs one or two seconds in which some puts take a little over the 200 ms that they give a third replica. With `archive`, a pause gave 27/75 and a slow disk 19/233.

A node also makes room for 16,384 sockets as it starts. From reading how the kernel grows that table, each doubling holds up whoever is opening one. I did not measure it.

## On hard disks

Four nodes of three disks, `archive` at 71 ops/s a disk. In simulated time, p99s of gets/puts during the 10 s of the fault alone, two seeds each:

| Fault | Before | After | Worst second, after |
|---|---|---|---|
| killed | 32/93, 34/118 | 29/85, 27/89 | 43/238 |
| paused | 33/132, 34/173 | 32/103, 30/95 | 58/281 |
| slow disk | 34/70, 32/76 | 33/78, 34/86 | 80/115 |

A put waited its full 200 ms for a member that other requests had meanwhile found to be silent. It now looks again every 25 ms. [Other changes to
hard disks](hard-disks.md) also lie between the two columns. On real processes, on a busy machine, one run each and no failed request: killed 36/92,
paused 28/90, slow disk 27/68 over the whole run, with no second above 60/268. That is met, with little slack for puts.
