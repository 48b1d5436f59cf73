# Which tuning pays

**The problem.** A review counted some 35 tuning mechanisms, woven through the protocol, whose state nothing showed. Each had been added after one bad run, and
few had been taken out again to see whether they were still needed. No test could notice that: a rule that does nothing breaks nothing.

This entry is about those of the cluster. We first moved them into `cluster/src/policy/` with no change in behaviour (the trace hashes of 60 seeds stayed the same), and then
switched them off one at a time. A rule was to stay only for 5% of throughput, or for a tail that would break a limit. The machine was busy, so every figure is a count or in simulated time.

## The overload detector stays whole

We expected to delete its test for a surge, which compares the demand with that of the seconds before. The figures are from the model of a queue in `admission/tests.rs`: a server of
20,000 requests a second, five seconds at half of that, and then twenty of overload.

| Switched off | First refusal, and longest wait, at 3 times capacity | The same at 1.1 times | Served later than 100 ms, at 3 times |
|---|---|---|--:|
| nothing | 0.6 s, 1.2 s | 1.1 s, 0.11 s | 8% |
| the test for a surge | 3.2 s, **6.4 s** | 3.7 s, 0.37 s | 47% |
| congestion at the latency limit, for a very long queue | 0.6 s, 1.2 s | 1.6 s, 0.16 s | 8% |
| steady refusals keep the limit in force | 0.6 s, 1.2 s | 1.1 s, 0.37 s | **62%** |
| 3 s and not 5 for a queue that does not drain | 0.6 s, 1.2 s | 1.1 s, 0.11 s | 8% |

Without the test for a surge, waits outlast the 5 s that a request is given. Without the third row's rule, a load 5% over capacity was not shed within five seconds.
The last rule made no difference here, since these loads are all surges. It is for a node that has slowed to half of its demand, where by arithmetic the longest wait is as long as the
delay, and 5 s would time requests out. **That was not measured.**

## The copy throttle loses its control loop

It had three parts. It timed every commit and every first read from disk, and halved the rate of copies when more than one in twenty was slow. It also halved it while the node had a backlog. And it
began at a floor, and grew by a quarter in each tenth of a second.

The journal had nothing in favour of the first or the last. On hard disks the count of slow requests [defeated itself](rebuilding-on-hard-disks.md#step-by-step), and was already off. On flash a rebuild
[missed the limits in six runs of seven](tails-under-faults.md#copies-start-gently-and-yield-to-the-node) with all three, and what cured it was the throttle on processor time.
The ramp was there because halving a high rate took most of a second. So now there is no rate to steer: copies run at the floor during a backlog, and freely otherwise.

    hard-disks --no-scrub --workload archive --rebuild-after-seconds 1 --kill-in 2 --nodes 12 --disks 1 --objects 23000 \
        --phase 71x5 --phase 71x4 --phase 71x8 --phase 71x10

The overload below is the same with `--nodes 4 --disks 6 --objects 30000`, and phases of `100x5`, `260x4`, `260x12` and `100x10`. Figures are for the third phase, and seeds 1 and 2. The first row is from a few commits earlier.

| Copy throttle | Rebuild, MB/s | p99 of gets/puts, ms | In overload: served | shed | failed | p99 of gets, s |
|---|---|---|---|---|---|---|
| as it was | 124, 120 | 84/121, 73/108 | 62,117, 66,005 | 13,957, 8,895 | 55, 35 | 1.8, 1.5 |
| **a fixed rate during a backlog** | 118, 126 | 76/121, 75/107 | 62,844, 64,847 | 12,799, 9,169 | 78, 47 | 1.9, 1.6 |
| none | not run | not run | 62,365, 64,295 | 13,149, 10,648 | 57, 34 | 1.8, 1.4 |

Throughput is the same within 2%, and the rebuild's rate within the difference between seeds. A few more requests failed with the fixed rate, which two seeds cannot tell from chance. Note that **gets and puts miss their limits
during this rebuild, before the change as well as after it.**

So on hard disks even the fixed rate earns nothing. We kept it because nothing else responds when copies fill a network link or a shared flash device, and requests were once
[refused while copies ran at full speed](refusing-without-starving.md#it-refused-what-it-could-have-served). The simulator's flash has no limit on its bandwidth, so **a rebuild on flash has not been measured since this change.**

## The others

| | Outcome | Why |
|---|---|---|
| Four leaky buckets, each with its own shortest sleep | One token bucket, and one shortest sleep | They were the same algorithm. |
| Three clocks for a stall | One, which measures the time since a queue made progress | Three thresholds remain: a request waits after 0.35 s, a disk's queue is cut after 1 s, and failed commits count after 2 s. Existing tests need one below 0.4 s and one above 1 s. |
| The throttle on processor time | Kept | The worst second of a rebuild was [17 and 58 ms with it, and 297 and 395 without](tails-under-faults.md#what-bound-the-rebuild). |
| Holding refusals back | Kept | In an overload [73% of the peak was served with a limit on refusals, and 51% with a loose one](refusing-without-starving.md#why-not-every-refusal-is-early). |
| The limit on pages of an index | Kept, **on reasoning alone** | It guards a store's lock, which the throttle on processor time does not see. Computing takes no time in the simulator, so only a quiet machine can test it. |

## Showing what they do

A loop could log for itself when it starts and stops. But most of them stop by doing nothing, so each would have needed a timer, and a write on the path of a request. Instead one task samples their
counters and gauges twice a second. It reports a stop only after a quiet minute, which also bounds the log.

## A second pass

| | Outcome | Why |
|---|---|---|
| Three thresholds for a stall | One: a fifth of the quorum timeout, or 1 s | Only the test of the 0.35 s threshold itself needed a shorter one, and none needed more than 1 s. A request that is shed in the first second of a stall is now told at once. |
| Reading up to eight windows ahead for a quick client | Deleted | It had gained nothing [on flash](speed-on-an-ssd.md), [twice](large-objects-on-flash.md#one-large-object-again), and too little to keep [for copies on hard disks](rebuilding-on-hard-disks.md). Its memory was not charged to the client. |
| The S3 port's own counters of connections and bytes | The cluster's `Budget` | They were the same thing. The window of a connection between nodes, and the memory for copies, are still semaphores, since their users wait in order. |
