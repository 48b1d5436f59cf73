# Refusing without starving

**The problem.** Every queue had a bound, but the bounds were on memory: 128 MiB for a disk is thousands of calls. So an
overloaded cluster would keep its clients waiting for seconds and refuse nobody. It should say `SlowDown` early, keep 80% of
its peak at three times the load, and never refuse when it is merely running on a slow machine.

## What to measure

By reasoning alone:

| Signal | Why not, or why |
|---|---|
| A fixed number of requests at a time | Right for one machine only: hard disks and flash differ a hundredfold. |
| Latency of whole requests | A slow client with a large body looks like overload. |
| The scheduler's lag | Sees processors, and not disks. |
| Requests waiting, against the pace of answers | Long whenever anything is short. But requests for a partition without a quorum make it long too, so the ones that succeed must be slow as well. **Chosen.** |

Commits have a line of their own, because writes wait when the registry is down and reads must not be refused for that.

## It refused what it could have served

The first rule limited a line once it had been long for half a second, with a mean wait of 12 ms. That failed 3,570 requests during a
rebuild at half of peak, and on hard disks 400 clients who waited for keys without a quorum made a node refuse healthy keys. There were four
mistakes, and the measure itself was not among them.

- **Clients were refused while copies ran at full speed.** Now a line of 64 makes copies yield, long before anybody is refused.
- **A long line was taken for overload even if it was getting shorter.** After a stall of one second at half of capacity, the backlog takes another
  second to go. Now the line must have stood for a second without losing a tenth.
- **The length counted requests that were never going to be served.** Now it is computed from the waits of those that were (Little's law again),
  so no number of stuck requests can begin a refusal.
- **12 ms is an ordinary wait on a hard disk.** A wait now counts as slow from 100 ms, which is what we promise of the worst second of a fault.

While testing stalls I found a fifth: a request that met a full disk queue was refused at once, so a stall of all three disks failed puts that
would have succeeded a second later. It now tries again.

I considered having each resource shed for itself, with disks by their queues and processors by the scheduler's lag. Stuck keys could then
never matter, but nothing would see a full network, so I did not build it. The price of the new rule is that refusals begin a second into an overload, and not half.

## The first design collapsed

It refused at once, before the signature, from a ready-made answer (commit f9e21a6). I took a refusal to be nearly free.
Three nodes on three cores of a very busy machine, `thumbnails`, 6,144 connections, one run each:

| Refusals | Peak, ops/s | Served at three times that | |
|---|--:|--:|--:|
| at once | 11,567 | 2,889 | 25% |
| 64 at a time | 13,360 | 7,706 | 58% |
| 8 at a time | 11,731 | 10,296 | 88% |

A served request cost 190 µs of processor time, and a refusal about 33. The profile was flat: 45% kernel, and the rest
mostly `hyper` and the allocator, so there was nothing to trim. Worse, a refusal needs one trip through the scheduler's queue and
an admitted request several, so every refusal got through and real work had the leftovers. With two refusals for each success,
80% needs a refusal to cost under an eleventh of a request.

So refusals now pass a turnstile, a few at a time, each holding its turn for one trip through the scheduler's queue. That needs
no measurement of the processors: the trip is short when they are idle and long when they are not. The price is that when
processors are what is short, a refusal is held for up to a second, and a client with few connections finds none free.

On a quiet machine: three nodes on 16 cores, peaks of 45,000 to 52,000 ops/s, a surge of 6 s, designs taking turns in one build
(release without LTO, from before the work on the hot path). A request that finds no free connection in 100 ms is *unsent*.

| Refusals | Served, % of peak | `SlowDown`, thousands | Unsent, thousands | p99 of served gets, ms | Largest node, MiB |
|---|--:|--:|--:|--:|--:|
| none | 55, 61, 62 | 0 | 656, 698, 699 | 1,483, 1,319, 1,253 | 413 |
| at once | 47 | 687 | 91 | 684 | 412 |
| 64 at a time | 67 | 234 | 405 | 713 | 368 |
| **8 at a time** | 74, 72, 73 | 95, 100, 87 | 508, 579, 625 | 778, 643, 672 | 374 |

With 8, no request failed from a second after the surge. **The target of 80% is missed**, and so is "early": most of the excess is
held back rather than told. Processors bind. I had expected a cluster that refuses nothing to keep its peak, and it loses 40%, probably
to 12,000 connections' buffers and to hedges; I did not profile that. Next I would refuse below `hyper`, straight from the socket's
bytes, and stop hedging while a line is limited. After the work on the hot path, one run on the busy machine
served 17,826 ops/s against a peak of 16,742, which noise will have flattered. The figures for hard disks below are nearer to how Cairn is meant to be used.

## On hard disks

Twelve disks on the `hdd` profile with `archive`, one run on the busy machine: 102% of a peak of 2,788 ops/s was served, and the
largest node took 1,227 MiB. Refusals were over two seconds after the surge. Of the surge's 69,000 requests, 6,259 found no free
connection, nearly all in the seconds in which throughput dipped too, and served gets had a p99 of 1.6 s to the first byte.

That run also cut 58 gets in the middle of their bodies. Later windows of large objects yield to first bytes, gets were taking up to
22 s, and a stream gave its last source 5 s. It now gives it 20, and logs why when it is cut. That the limit was the cause is inferred, not shown.

## Keeping the peak

A strained node now hedges only after three times its mean wait, since asking twice lengthens the very queues that made it late. On the quiet machine,
with `thumbnails` at three times peaks of 64,000 to 72,000 ops/s, one run each:

| | Refusals at a time | Served, % of peak | Of the surge's excess, told `SlowDown` | Steady clients' median get, ms |
|---|--:|--:|---|--:|
| before that | 8 | 77 | about 5% | 70 to 130 |
| line limited to 50 ms | 8 | **85** | about 5% | 50 to 85 |
| line limited to 12 ms | 8 | **85** | about 8% | 13 |
| line limited to 50 ms | 64 | 72 | about a fifth | 50 |
| line limited to 25 ms | 512 | 47 | all, after two seconds | 27 |

Other work on the hot path also lies between the first two rows. I kept 8 and 25 ms, which was not itself run. No node took more than 710 MiB, and nothing failed from a
second after the surge. **So 80% is met, and "early" is still missed when processors bind**: the rest of the excess found no free connection. The last row shows
why both cannot be had yet. A refusal would have to be several times cheaper, which means answering below `hyper`.

## Long bodies on hard disks

In simulated time, 700 ops/s a disk for 12 s failed 104 to 365 requests by timeout, and large gets still took over 12 s, seconds after it had ended. Later
windows are in no line and wait behind all that is, so the cluster went on beginning bodies that it could not finish. An overloaded node now begins one only while
it holds under 32 MiB of them. Then 1 or 2 requests failed, and from a second after the surge gets had a p99 of about 40 ms. The price is that **nearly all large
objects are refused during an overload**, which also flatters the count of operations served.

On the quiet machine, one run each, before and after: 160% of a peak of 3,417 ops/s was served (187% before); requests that failed otherwise than by `SlowDown` fell
from 5,125 to 4, none of them sent; the largest node from 1,563 to 718 MiB; and the p99 of served gets from 2.5 to 1.4 s, against the scenario's 1 s.

## Too patient

The independent check then found the opposite fault: 600 clients on disks 100 times slower were never turned away, and many timed out. Such disks stall
for seconds and then answer hundreds at once, so the line always seemed to be draining. Three rules about how long the waits had been slow did not cure it; I should have
printed the ticks first. A line is now also limited after five seconds of a mean wait over half a second, or at its third stall in seven.
**That check then held in one run of two.** In the other, all 6,000 puts were acknowledged after about a second each, and nobody was refused.

## Printing the ticks

The crowd's scenario still failed now and then, so I logged every tick of both lines and read six runs of it, from a very busy machine. There were three causes, and none was patience.

- **Only requests that succeeded were counted.** A slow disk's commits mostly time out. One run had 602 in line for 58 s, of which 13 succeeded, so by Little's law the line
  was empty. But a commit has just heard from a quorum, unlike an inquiry, so it is real work for disks. All commits now count, and the waits are still those of the served.
- **Refusing could be too quick.** In a stall, the 344 clients without a place used up the last thousand puts in moments, so none of those was served. Real clients would use up their
  retries likewise. A request now waits up to two seconds for a stall to end.
- **A commit that timed out was told `SlowDown`, and then took effect.** It is now told `ServiceUnavailable`, and in a long line is waited for twice as long, since giving up saves nothing.
  One run broke "a put that was turned away has no effect", which the audit judges by counts that leave no margin for such puts. I deleted its record before I had found the odd request,
  so that this was the cause is inferred. The door refuses before anything is read.

With these, the scenario held in eleven runs of eleven with disks in memory, and two of four on a device that eight others were loading. In those two, nodes did refuse, but a hundred times a flush had become
more than ten seconds, so no put among the last thousand could be acknowledged. Admission cannot mend that.

## A surge is not a stall

Three rules had grown up for telling overload from a hiccup, all by the shape of the line, and each was a compromise between refusing late and refusing wrongly. The difference is in the *demand*.
After a stall, no more requests have come than would have anyway; in a surge more have. So a surge is now refused after half a second, where it took one, and a node that has faltered gets three, where it got one.
I first compared what was *served*, and a test showed the hole: from 90% of capacity a surge can hardly raise that, and the line grew to 129,000.

Two more faults came from reading the old rule. A limit was kept in force by any refusal, so one hiccup of 25 ms in each half second could prolong it for ever. And with peers 60 ms away, a line of "25 ms of answers" would
shrink to its floor and stay there. Refusals must now be steady, and the limit allows for what a short line waits. Both are tested against a model of a queue only.

## Why not every refusal is early

I meant to refuse straight from the socket's bytes, so I first measured a build that refuses everything. At 130,000 a second on loopback a refusal took 36 µs (a shared machine), and **two thirds of that was the kernel**: 45% in
the one write, which also delivers the packet and wakes the client, and 9% in the read. All of Cairn, `hyper` and tokio together were a third. Keeping 80% with 2.2 refusals for each request of the peak needs 19 µs, and the kernel alone takes 24. So I did not build it.

A quiet machine agreed, in one build with instruments, one run for each figure, while the host took one to six cores:

| Refusals | Served, % of peak | Median get of the steady clients, ms |
|---|--:|--:|
| up to four for each request served, at once | 51, 50, 52 | 22 to 27 |
| 8 at a time | 73 | 25 to 36 |

So when small objects use up the processors, and clients share the machine, "early" and "80%" exclude each other, and I kept the second. The turnstile's "one trip through the scheduler's queue" depended on a setting of tokio's that was about to change, so it is
now an allowance, by count. Over a real network the write should be cheaper, as the client's side is paid for elsewhere. I have not measured that.

These are all the runs with an allowance, on a quiet machine, without instruments, with a surge of 6 s. The host took 1 to 5 of the servers' 16 cores during each surge.

| Refusals a second for each thread | Peak, ops/s | Served, % of peak | Told `SlowDown`, of the excess | Steady clients' median get, ms |
|---|--:|--:|--:|--:|
| 1,500 (c5f6150) | 64,539, 71,882, 73,442 | 78, 72, 71 | about a seventh | 25, 40, 40 |
| **750** | 72,763 | 78 | about a fourteenth | 103 |

Refusals began within the first second, no node took over 680 MiB, and in the last second measured, about one after the surge, at most 151 requests were still refused. I kept 750, on that one run. **It misses 80%, and "early".** The 85% above was measured on another day, and I did not
run that code beside this. The first design's 73% in the table before suggests that the machine differs more than the code. Next I would find out why a node serves less with 4,000 connections than with 128, and measure over a real network.

With `archive` on flash, where the device is short, an earlier build that refused at once served 81% of its peak, and 102% from two seconds in, by when all but 53 of the excess were told. Served gets still had a p99 of 0.7 to 1.1 s. That was the surge alone, as the steady clients had ended, and at least 70 requests lost their connection. The
allowance is less than that excess, and I did not run it again.

On twelve hard disks, one short run of the final code on a shared machine served 222% of its peak, with only 500 objects and so mostly from the cache. From three seconds in, all of the excess was told. But writes were first refused only two seconds in, since a
wait is known only when it ends, and those admitted before took over 4 s. Then none was admitted for two seconds or more, while that backlog went. And 31 gets lost their connection as the surge began, for a reason that I did not find. Next I would judge commits by the age of the oldest.

## One hot key

With half of all gets going to one key, throughput was 105% of 51,328 ops/s (quiet machine, one run). Nothing needed changing. Three later runs on a shared machine gave 104 to 108%.

## Gets that lost their connection

Two overloaded runs had a few gets, 8 and 31, end with a broken connection, and neither could be repeated. What brought it out was 900 clients of objects of 1 to 8 MiB on twelve hard disks: five were cut
short, and the log said `Busy`. A disk whose queue is full refuses a window. The stream then let go of its source and tried each member once, and if all were busy it gave up, although the client had its `200` and
could no longer be told to slow down. It now keeps its source and asks again, for as long as it would wait for a late one. Two more runs of that load cut none, though disks refused 20,000 calls. That this was also the cause in the first two runs is a guess.

A wrong guess on the way: with 600 readers of 64 MiB on a machine at a load of 110, 176 lost their connection and nothing was logged. We suspected that `TCP_USER_TIMEOUT` drops clients that are only slow. Readers with
several sizes of buffer all lasted, down to 20 KB/s; one of two at 4 KB/s was dropped. Three repeats of the 600 or more lost none, so we suppose that the starved load generator really did leave connections unread for 20 s.

## A crowd that gathers slowly

In the [sixth independent check](independent-check.md#a-sixth-time) a node kept up to 600 puts waiting for 8 s and refused none. Its records were gone, so we logged every tick of the
commit line in further runs of that scenario, four on the whole machine and four that shared two cores. All eight refused. But they showed how one could fail to.

The judge takes what a line of up to 256 waits for the cost of distance, and calls a longer line crowded only at twice that. The estimate may rise by a sixteenth in each tick, with no ceiling.
In the four ordinary runs it stayed near 10 ms, as the node had seen a quick commit before the disks were slowed, and from there 30 ticks reach only about 100 ms. So we first doubted
the checker's guess. In one of the others the very first tick was slow, and the estimate *began* at 107 ms. From there 22 ticks of a short line reach 450 ms, and then 600 puts that wait 0.86 s are
never crowded. `a_crowd_that_gathers_slowly_is_turned_away_from_slow_disks` plays that with the figures of the failed run, and refused nobody. That this is what happened in that run is an inference.

The estimate now stops at 200 ms, which is more than a peer's distance costs; the test of distant peers goes up to 150. We considered learning only from shorter lines, or only from lines that are not
growing. Neither can help, since a disk that commits in batches makes a line of any length wait about the same, just as distance does.

Not mended: with four clusters on two cores commits took 10 s. In three of eight runs so starved (those four, and four more with a core each; all before the change), none of the crowd's last
1,000 puts was acknowledged, which the scenario counts as a failure. After the change the scenario was run once, on the whole machine, and held.
