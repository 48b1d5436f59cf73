# Many objects, and many disks

Processor times here are from the `dev` profile on a machine with a load of 90 to 220 on 32 cores. Old and new ran at the same time.

## Finding a key's leaf

[Loading 45 million objects](what-a-store-costs.md#the-index) spent half its processor time on the lookup before each put. That searched
every run's directory by halves, and each step followed a pointer to a key that was an allocation of its own.

I weighed three ways out, by reasoning alone, and built the last.

- **One filter for each run** needs no search. But it changes the disk format, and a merge must size it before knowing how many keys survive.
- **The first eight bytes of each key, packed.** Ours begin with ten bytes that name the bucket, and users' names share long beginnings too.
- **A static B-tree of eight-byte heads**, each taken from after what all keys under its node share (`index/guide.rs`). It is built in
  memory when a run is complete, and costs 9 bytes a leaf, or under 0.1 an object.

`store-bench huge-index --objects N`, whole run. "Searching" is the profile's samples in key comparisons, filters and the guide, so it
includes the comparisons of the memtable and of merges.

| Objects | User seconds: old | new | Searching: old | new | Loaded a second: old | new |
|---|--:|--:|--:|--:|--:|--:|
| 1 million | 21.9 | 19.4 | 4.7 | 3.8 | 66,600 | 67,000 |
| 10 million | 306 | 221 | 104 | 66 | 26,600 | 38,000 |
| 10 million, again | 323 | 227 | 88 | 53 | 28,900 | 40,300 |

So ten million objects take 28 to 30% less. Merges fall differently in each run: in the first pair the new code ended with 9 runs against 4 and
had written a tenth less, and in the second with 3 against 4, having written the same.

**The aim was a cost that does not depend on size, and that is missed.** Searching takes 2.9 µs an operation at one million and 5.2 to 6.4
at ten (it was 3.6, and 8.5 to 10.1). Time in the filters rose by two thirds, I suppose because they now take the cache miss on the leaf's
summary that the search used to. What is left is a few misses for each run, one after another. Next I would pack a run's filters into
one array, a cache line to a key, and fetch them for all runs at once.

The same runs bear on the target that 50 million objects be within 25% as fast as one million. One disk, with a tenth of its index cached, at
ten million against one: gets 56 to 58%, new puts 55 to 76%, overwrites 55 to 87%. Those are wall-clock rates on a busy machine, but they
do not suggest that it is met. [A cluster](#a-cluster-with-many-objects) did better.

## 150 nodes in the simulator

`cairn-sim large`, seeds 0 to 3: a disk, a node, a zone of 15 nodes, and a power cut everywhere. All four ended whole with linearizable
histories (13,047 puts, 12,228 deletes and 14,580 gets, the finale's included), in 134 s of processor time.

At first seed 0 was stuck, in the script: it failed a disk and polled for any trouble, and saw none. It now waits until the disk has
lost its seats, which is stricter, and that passed with no change to the system. So the trouble must have come and gone between two polls.

## How fast a disk is rebuilt

These are the first measurements; [later work](rebuilding-on-hard-disks.md) went further.

13.6 TB in four hours is 944 MB/s. **That was not shown.** I scaled down to 150 nodes of *one* hard disk of 4 GiB, a fifth full, with default
settings and so about 160 partitions on each, and killed one:

    cargo run --release --bin hard-disks -- --no-scrub --nodes 150 --disks 1 --workload archive --objects 200000 \
        --rebuild-after-seconds 1 --kill-in 2 --phase 35x5 --phase 35x5

| Objects | Load | Rebuilt | Rate | p99 of first byte and put, ms |
|---|---|---|---|---|
| `archive` | a quarter of the peak | 834 MB in 1.97 s | 423 MB/s | 20, 54 |
| all 300 KiB | a quarter of the peak | 777 MB in 1.74 s | 446 MB/s | 23, 59 |
| the same, once rebuilds drew on more sources at once | a quarter of the peak | 777 MB in 1.63 s | 476 MB/s | 23, 53 |
| all 300 KiB | the peak, begun with cold caches | not finished after 14 s | | over 1,000 for 8 s; 3,587 requests failed |

I guessed that one partition with a huge object held up the first run. The second, with equal objects, shows that it was not that. A
target has only 5 MB to fetch here, so the time of the slowest round, with its changes of the map, may be most of what is measured; and
every disk is both a source and a target, where among 1,800 few would be. Over the whole rebuild the average disk spent only about 0.2 s
on it, nearly all seeking. Filling just the failing disk's partitions, many times deeper, would tell a fixed delay from a low rate.

The last run mixes two troubles, and says more about the other one: at the peak, hard disks cannot do without their caches.

## A cluster with many objects

The target is 50 million objects of 64 bytes in one bucket, which [a later attempt](#fifty-million) reached. **The first reached 11.7 million**, on a quiet machine of 32 cores at e71263b: three nodes of two disks in memory.
The fill had 17 minutes, and its rate fell from 19,000 puts a second to 10,000. Both clusters were then restarted and measured in turn, three times: servers on
16 cores, 256 clients, uniform popularity, 5 s each, no failed request or wrong answer.

| | 1 million | 11.7 million | Medians |
|---|---|---|--:|
| Gets a second | 93,552; 103,610; 83,859 | 80,346; 86,148; 73,975 | 86% |
| Overwrites a second | 27,902; 32,123; 28,036 | 27,989; 29,199; 27,844 | 100% |
| A page of 1,000 keys, 24 of each | 7 to 25 ms | 7 to 17 ms | |
| From start until the index is in memory | 3 to 6 s | 6 s | |
| The most memory that a node had | 303 MiB | 1,348 MiB (1,628 while filling) | |

So lookups were not the trouble that one disk alone had suggested. For this run the index's cache got a new default, a quarter of the machine's
memory over the node's disks: with the old 512 MiB, a disk of Lanternfold's would have needed a setting changed before it was an eighth full.

**Catching up was the trouble.** A node was killed for a minute under 25,000 operations a second, sent to the other two. It was synced 73 s after its return, where a minute
is the target, and meanwhile the others' clients waited up to 14 s and 521,000 of 2.9 million requests failed. On a busy machine with 1.5 million objects the
same happened, and the logs showed two things.

- A source remembers only its last 20,000 to 64,000 keys. Beyond that, every slice differs and its whole index was sent. Now the newest 256th, 32nd and quarter of the LSM tree are
  listed first. That was already in the run above, so it was not enough.
- Even with no fault, a cluster could stay in a loop: a disk is left behind for a moment, its round finds slices that differ only by writes still in
  flight, it passes over its peers' whole indexes, and that leaves one of them behind. We saw 8 epochs a second at 8,000 operations a second. A pass costs more as the index
  grows, so we suppose that this is also what slowed the fill.

A round on a large index now waits up to 0.75 s for such slices to agree. In one run before and one after, on a machine too busy for times to mean
anything, the returning node made 108 calls of whole passes and then none. **Its clients still saw a second's delay and 6% failures, and the large run has not been
repeated.** One cause remains for certain: a disk whose *source* lacks writes can never agree with it, and passes over that source's whole index to find nothing. Next we
would let the two exchange their newest keys, and make passes yield to clients. Charging each page to the allowance for copies was written and dropped, on reading it: every page would have waited behind
all the copies that other disks had asked for.

## Fifty million

### Putting them

A put of 64 bytes takes a sector of its own in the log unless others share its batch, and that padding stayed until the disk was short of room. Reclaiming it then
costs a pass over the whole index for each 128,000 objects. So extents that were never a quarter live are now emptied early, and a survey leaves out the runs that are older than
its extents. 50 million objects took 44 GB on six disks by extrapolation from 41 at 47 million, and 53 GB with the room that merges had touched: about 1 KB each, where it had been 4.

The fill took 71 minutes of real S3 puts, with experiments in between, on a shared machine with a load of 50 to 240. Its rate says more about that than about Cairn. The servers' processor time for a put was
300 µs in the second million, 290 in the 25th and 380 in the last. It was up to 650 while [one disk had old writes to find](catching-up.md#what-went-wrong-on-the-way).

### Against one million

    cargo xtask bench many-objects --populations DIR

Three nodes of two disks in memory, on 16 cores of a shared machine with a load of over 100, where these runs had priority. Popularity is uniform, and puts are overwrites. Each rate is
50 million against one million, in turn, for 5 s each. In the outage a node is killed for a minute under a third of the peak, of which 30% are puts, sent to the other two.

| | Before rounds yielded processor time | With padding squeezed out in bursts | **As it is** |
|---|---|---|---|
| Gets, % of the rate at one million | 83, 88, 85 | 92, 91, 88 | 84, 102, 93 |
| Puts, the same | 107, 108, 98 | 102, 102, 96 | 95, 104, 99 |
| Gets and puts a second at 50 million, medians | 58,952; 26,432 | 60,458; 25,682 | 67,244; 29,305 |
| The slowest of 24 pages of 1,000 keys | not kept | 16 ms | 17 ms |
| The most memory that a node had, of 5,856 MiB | not kept | 5,117 | 4,760 |
| Operations a second in the outage | 12,161 | 12,615 | 14,870 |
| From the node's return until it had its digests | 18 s | 20 s | 19 s |
| Until the cluster was whole | its copying ended at 34 s | 55 s | 38 s |
| Failed requests | 0 | 1,939 of 1.6 million | 0 |
| p99 of gets and puts over the outage, ms | 287, 483 | 602, 889 | 28, 54 |
| The same in the worst second | 786, 1,319 | 1,221, 1,597 | 97, 230 |

No answer was wrong. The first column's run broke in the scenario's own code before it printed its table, so its figures are from its logs.

**The target is met, but in the first two runs clients were not served well enough.** They saw stalls of up to a second and a half, the worst of them while the node was still down, so rounds are not
the cause. The failures were all connections that were closed, I suppose by the limit for one address, which the load reaches in a stall. In the first run the stalls came about every 45 s, as often as 256 MiB of padding gathers.
Squeezing that out rewrites some 60,000 entries in one go, with the store locked nearly throughout.

The third column tries the remedy: about 1,024 chunks are moved each second, and two more for each that is put. The stalls were gone, in that one run. It is now part of the code.

Half of the time to sync is the reading of 25 million entries on each disk, to work out its digests. At 45 million that alone would be some 35 s. Keeping the digests in the checkpoint would spare it.
