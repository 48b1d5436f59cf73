# The figures up to 0.1.0

The README, the page of targets and the page on sizing had kept every earlier measurement beside the later ones. These are those passages as they stood at 0.1.0 (commit d2576b7).
[docs/targets.md](../docs/targets.md) has the present figures.

## How fast it is

The *latency limits* are a p99 of 50 ms to a get's first byte, and of 100 ms for a put of up to 1 MiB. `thumbnails` is a workload of small objects,
and `archive` one of mixed sizes. In both, 70% of the requests are gets and every byte is checked.

### On flash

Three nodes keep three copies, on 16 cores and one virtual disk, with real flushes and encrypted traffic between nodes. Figures are operations a second, as medians of three runs.
**All figures on this page are from before the [fixes](bugs/README.md) that followed commit 13e223f**, and the first row is of commit 3f46939. Timed side by side, the fixes up to commit 3e41c3dc [cost 3 to 9% on `thumbnails`](what-the-fixes-cost.md#again-at-3e41c3dc), and nothing that shows above the noise on `archive`.

| | `thumbnails` | `archive` |
|---|--:|--:|
| **Cairn, [with its rules for safety](what-safety-costs.md#with-the-flushed-note-and-the-third-member)** | **48,780** | **13,973** (8,688 to 13,980) |
| Cairn before those rules, on the same machine | 76,998 | 9,755 |
| *[An earlier comparison](baseline.md#the-final-comparison), from before those rules:* | | |
| Cairn | 74,830 | 14,346 |
| SeaweedFS 4.48, fsync on | 7,094 | 3,902 |
| Ceph RGW 16.2 | 5,059 | 4,409 |
| Garage 2.5, fsync off | 3,599 | 3,188 |

Those rules [keep the last copy of a write](keeping-the-last-copy.md) when two disks fail, [flush a note for each put](noting-each-flush.md) outside the data disks, and [ask all three disks](hearing-the-third-member.md) in each request.
Measured side by side, **the newer build is 37% slower on `thumbnails`**, and no single cause was found. On `archive` the disk seemed to be the limit, so we claim no gain; it does 13% less for each core.
We have no latencies from those runs. [An earlier build](what-safety-costs.md#timed-again-at-1d3a018) kept the limits, except in one run of `archive`, where puts took 122 ms. The other stores have not been run again since.
All of this is one machine, a closed loop of 128 clients, and runs of 6 to 8 s on nearly empty disks, with `thumbnails` mostly in cache. That Ceph release is old, and
Garage's default of no fsync flatters it. `cargo xtask compare` repeats the comparison.

### On hard disks

**No real hard disk has been measured.** These figures are for `archive` on [a model of a drive's mechanics](a-drives-mechanics.md), with its write cache off, mostly in simulated time.
The target is 142 operations a second on each disk. Only the first row was measured with the flushed note and with every request asking all three disks.

| Disks | Within the latency limits? |
|---|---|
| 10% full | [Yes at 142](what-safety-costs.md#with-the-flushed-note-and-the-third-member), with little to spare: gets took 38 to 42 ms and puts 91 to 95. The nodes' folders were in memory, so flushing the note cost almost nothing. |
| 47% full | Yes at 70, and **no at 142** |
| 85% full | **No.** It was [up to 50 or 70](a-drives-mechanics.md#the-baseline) before those rules for safety. With them, [puts missed the limit even at 50](which-of-the-stores-tuning-pays.md#hard-disks), and a later tuning has not been tried there. |
| While a disk is rebuilt | **[No](which-tuning-pays.md#the-copy-throttle-loses-its-control-loop)**, even at 71 |

docs/targets.md lists every target, met or missed.

## Targets

The *latency limits* are a p99 of 50 ms to a get's first byte, and of 100 ms for a put of up to 1 MiB. A pair such as 31/85 ms gives those two
figures in that order. `thumbnails` and `archive` are workloads. Most figures come from one to three short runs, and each link says how they were taken.
**No real hard disk has been measured.**

Two things changed after most of the targets were measured.

- **The rules for safety became stricter.** A put now reserves its version and waits for the third replica, and a get may ask the third replica too.
  Later, nodes began to [flush a note](noting-each-flush.md) before each acknowledgement, and reads to [hear the third member](hearing-the-third-member.md).
  [That costs speed](what-safety-costs.md).
- **The model of a hard disk became realistic.** The old, *flat* model charged one price for any seek, which fits only a nearly empty disk. The new one has
  [a drive's mechanics](a-drives-mechanics.md).

### Measured since

Hard disks have their write cache off here. "Simulated" means the shipped code in simulated time, which gave gets 10 to 18 ms less than real processes did.
Only the first figures of the first two rows include the two later rules.

| Target | Measured | Verdict |
|---|---|---|
| The stricter rules cost under 10% on `thumbnails` | [37%](what-safety-costs.md#with-the-flushed-note-and-the-third-member): 48,780 operations a second against 76,998. `archive` did 13% less for each core, and its rate seemed to be limited by the disk. Before the two later rules, `thumbnails` had lost [9 to 18%](what-safety-costs.md#on-flash), and both stayed within the latency limits, except [one run of `archive`](what-safety-costs.md#timed-again-at-1d3a018), where puts took 122 ms. | **missed** |
| 142 operations a second on each hard disk, within the limits, 10% full | [Real processes](what-safety-costs.md#with-the-flushed-note-and-the-third-member): 42/95, 38/91 and 40/95 ms, with the nodes' folders in memory, where flushing the note costs almost nothing. Before the two later rules, [simulated: 31/85 ms](what-safety-costs.md#on-hard-disks), and with eight clusters on one machine: 46/99 and 44/92 ms, and 92/121 ms when the host was overloaded. | met, narrowly, with the folders in memory |
| The same, 47% full | Simulated: 68/103 ms. At 70 operations a second it was 33/74 ms. | **missed** |
| The same, 85% full | [Simulated, before the stricter rules](a-drives-mechanics.md#the-baseline): the limits held up to 70 operations a second on a scale model of 16 TB, and up to 50 on small disks. With the write cache on, they held up to 35 on the first and at no rate tried on the second. [With the stricter rules](which-of-the-stores-tuning-pays.md#hard-disks), puts took 100 ms or more even at 50. That was before commits were given shorter turns, which have not been tried on such disks. | **missed** |
| The limits hold while a hard disk is rebuilt | [Simulated](which-tuning-pays.md#the-copy-throttle-loses-its-control-loop), on twelve disks at 71 operations a second each: 76/121 and 75/107 ms, while rebuilding at 118 and 126 MB/s. Commits have been given shorter turns since, and this was not run again. | **missed** |

### Measured before, and not again

**Every figure below is of code from before the stricter rules, and every hard disk is the flat model.** The verdicts are of that code and that model.

#### On flash

![Operations a second before the stricter rules: Cairn against SeaweedFS, Ceph and Garage](comparison.svg)

| Target | Measured then | Verdict then |
|---|---|---|
| 15 times the best other store on `thumbnails` | [10.5 times](baseline.md#the-final-comparison) | missed |
| 3 times the best other store on `archive`, or 70% of what `fio` writes | [3.25 times, and 86% of `fio`](baseline.md#the-final-comparison), but in a closed loop, where the target asks for an open one | in part |
| `archive` within the limits in an open loop | [Up to 8,300 to 11,000 operations a second](large-objects-on-flash.md#the-worse-sitting), depending on the machine, and [4,044 on disks that were 85% full](the-whole-benchmark.md). With ten times as much data as cache, at no rate tried. | in part |
| `thumbnails` within the limits on disks that are 85% full | [10,551 operations a second](the-whole-benchmark.md), against 51,946 on nearly empty disks in the same sitting | far slower |
| One large object is read at 1 GB/s, and uploaded at 500 MB/s | [Read at 1,265 MB/s, and uploaded in parts at 655 MB/s](the-whole-benchmark.md), while small requests kept the limits. Beside a single put of 1 GiB they did not (80/151 ms). | met, for uploads in parts |
| Requests stay fast through a fault | [With `thumbnails`, yes](tails-under-faults.md) for a killed or paused node and a slow disk, and in three rebuilds of four. With `archive`, no: the p99 of some seconds reached 1.7 s, and 3,183 requests failed in one rebuild. | in part |
| At three times the peak load, 80% of the peak is served and the rest is refused early | [88% was served with `thumbnails`, and 99% with `archive`](the-whole-benchmark.md); an earlier run of the first gave 78%. Only 6% and 34% of the extra requests got `503 SlowDown`; the rest waited. | in part |
| One key with half of all gets does not halve throughput | 100 to 108% of the peak | met |
| An idle node takes under 100 MiB and 1% of a core | [32 MiB and 0.4%](speed-on-an-ssd.md#at-rest), when new | met |

#### On hard disks of the flat model

The first three rows are superseded by the table above.

| Target | Measured then | Verdict then |
|---|---|---|
| 142 operations a second on each disk, within the limits | [25/70 to 25/77 ms](choosing-a-disk.md), 10% full. The limits also held at 200, but not at 230. | met |
| 85% full: 70 a second, and a minute of 142 | [30/74 ms, and 32/85 ms in that minute](the-whole-benchmark.md). Two earlier runs missed the minute narrowly. | met, once |
| A rebuild gets 10 MB/s from each disk, within the limits | [9.3 to 11.1 MB/s](rebuilding-on-hard-disks.md#more-of-a-disks-time), and 6.7 to 10.5 on a busy host | met, with nothing to spare |
| 142 a second on 24 nodes, while one is killed | [28/80 ms at worst](choosing-a-disk.md) in four runs, and no request failed | met |
| Requests stay fast through a fault | [Yes](tails-under-faults.md) | met |
| At three times the peak load, 80% of the peak is served and the rest is refused early | [145% was served](the-whole-benchmark.md), and all the rest got `503 SlowDown` | met |
| A disk's 13.6 TB are rebuilt in four hours, which takes 944 MB/s | [1,313 and 1,463 MB/s](rebuilding-on-hard-disks.md#1800-disks), simulated on 1,800 disks at half of the peak load, scaled down to 10 GB and with no garbage collection | met |

#### At scale

| Target | Measured then | Verdict then |
|---|---|---|
| 150 machines serve 180,000 gets and 40,000 puts a second | [18/37 ms](scaling-out.md), with objects of 4 KiB and no model of a hard disk | met |
| A node among 150 has 80% of the throughput that it has among 6 | [43%](scaling-out.md#throughput), limited by the number of packets; 72% on the flat model | missed |
| Answers stay right through faults at that load | [32 million operations were linearizable](faults-on-separate-machines.md#the-second-run), and the cluster had healed 18 s after a network partition ended | met |
| 1,000 nodes work | [They start in 17 s](scaling-out.md#1000-nodes). They heal 39 s after all crash, and 49 s after 20 are lost under load, but are slow meanwhile. | met |
| 50 million objects are served nearly as fast as one million | [Gets at 93% and puts at 99%](many-objects-and-many-disks.md#fifty-million), in one run on a shared machine | met |

## Sizing

This works through Lanternfold: 3 billion objects and 900 TB, so 300 KB on average, on 150 nodes of 12 hard disks of 16 TB. Its peak is
180,000 gets and 40,000 puts a second, and we add 36,000 deletes. The limits are a p99 of 50 ms to a get's first byte, and 100 ms for
a put of up to 1 MiB.

Figures are marked **M** if measured on real processes, **S** if measured on the shipped code in simulated time, and **E** if extrapolated
by arithmetic. Nothing was measured on a real hard disk.

**The hard-disk figures on this page are too hopeful for a disk that is more than a tenth full.** They were taken when the `hdd` profile charged a flat
7 ms for a seek, 8 ms for a flush and 200 MB/s. [With a drive's mechanics](a-drives-mechanics.md), full disks serve far less.
All the speeds here are also from before the present rules for safety, [which cost some of them](what-safety-costs.md). targets.md has the latest figures.

| | Today | 85% full | |
|---|--:|--:|---|
| Objects | 3 billion | 27 billion | E |
| On each disk, as three copies | 5 million, 1.5 TB (9%) | 45 million, 13.6 TB | E |
| Memory for a node | 32 GB | 96 GB | E |
| Does the peak fit the limits? | yes, with warm caches | half of it for good, and all of it for about five hours | E, from M |
| Network for a node | 7.7 Gbit/s out, 5.4 in | the same | E |
| Rebuilding a disk, at half of the peak | 20 minutes | 3 hours, or about 4 while disks reclaim | E, from S |

### Memory

An object with a key of 40 bytes takes 72 bytes of index on each of its disks (**M**, at 5 million).

| For a node (**E**) | Today | 85% full |
|---|--:|--:|
| Twelve indexes | 4.3 GB | 39 GB |
| `index_cache_size` that keeps them in memory | 512 MiB | 4 GiB |
| `cache_size` | 16 GiB | 32 GiB |
| Bodies in transit, at most, by default | 2 GiB | 2 GiB |

Keep the index in memory: by default it may have a quarter of the machine's. With a tenth of it cached a get costs 1.9
reads instead of one, and an overwrite 0.9 (**M**, at 45 million). The largest cluster that was run had 50 million objects, and took 5 GiB on each of three nodes.

### Disk time

Disks run out first. The peak is 142 operations a second for each. These rows are from disks of 4 GiB under the `archive` workload, with
caches of 2% of the data, on real processes (**M**, `cargo xtask bench`; one run each, and [the journal](choosing-a-disk.md#full-disks-again) has the others):

| Disks | Full | Operations a second a disk | p99 of get, put | ms a second: seeks | transfer | flushes | garbage collection |
|---|--:|--:|--:|--:|--:|--:|--:|
| 24, one killed | 10% | 142 | 28, 78 ms | 394 | 143 | 377 | 4 |
| 12 | 10% | 230 | 58, 107 ms | 558 | 251 | 147 | 6 |
| 12 | 86% | 70 | 31, 75 ms | 272 | 67 | 197 | 404 |
| 12 | 86% | 142, for a minute | 39, 110 ms | 420 | 150 | 167 | 235 |

An idle disk commits more often, and a small full one reclaims ahead in all its spare time, so these look busier than they need be. One with
room keeps the limits at 200 operations a second (**M**), and not at 230. Plan on 70 for a disk that is 85% full, and 142 for one with room, which leaves
something for a failure.

A full disk cannot reclaim as fast as a peak writes, and lives on the extents that it freed beforehand. Those of the last row ran out after 50 s. A disk of 16 TB
keeps an eighth of its spare room free, about 290 GB, and the peak writes 20 MB a second to it (**E**). That is four hours with no garbage collection at all, and about five with what time is left
for it. The rest of the day must be quiet enough to free them again: at half of the peak, garbage collection only keeps pace.

**All of this depends on the cache.** In such runs 100 gets cost 37 to 52 reads (**S**). With cold caches, and a disk lost at the same moment, the
peak overloaded 150 simulated disks (**S**), so restart nodes a few at a time; one node of twelve restarted at the peak kept the limits (**S**). For Lanternfold 2% would be 120 GB a node. But if popularity
follows Zipf's law with exponent 0.99, as the workload assumes, an ideal cache of 16 GiB a node would serve 72% of today's gets (**E**).
Check that against real traffic before buying anything. If gets are spread evenly, a hard disk cannot serve this peak.

### Network and processors

In a large cluster the node that takes a request seldom has the object. So a get crosses the network twice, and a put four times.

| MB/s for a node at the peak (**E**) | In | Out |
|---|--:|--:|
| Gets, to clients | | 360 |
| Gets, between nodes | 360 | 360 |
| Puts, from clients | 80 | |
| Puts, between nodes | 240 | 240 |
| All | 680 | 960 |

That would nearly fill 10 Gbit/s, so give each node 25. Most of it passes between racks.

A core serves 1,000 `archive` operations a second (**M**, on three nodes, [before any tuning](baseline.md)). A node's 1,700 then
take two cores (**E**), and more in a large cluster, where fewer calls are local. Eight leave room.

150 virtual machines of four cores served the peak rate with 4 KiB objects, at a p99 of 18 ms for gets and 37 ms for puts. Cairn took 0.7 of a core of
each, and sent 14,000 packets a second (**M**, [not on hard disks](scaling-out.md#throughput)). Do not size from a small trial: a node's peak among 150 was 43% of its
peak among 6, or 72% on the `hdd` profile, as calls no longer share packets. It should fall no further in a larger cluster (**E**).

An idle node takes 37 MiB among 150 and 71 MiB among 1,000, and over 200 MiB there during a rebuild. A member of etcd takes 0.2 of a core for 150 nodes and 0.9 for 1,000 (all **M**).

### Rebuilding

A lost disk's partitions are rebuilt on as many different disks, over a hundred. A disk that fails is rebuilt at once, and one that is only
silent after ten minutes.

Among 1,800 hard disks at half of the peak, a failed disk's 10 GB were rebuilt at 1,313 and 1,463 MB/s from start to end, and at 2,400 and 3,026 without
the first and last tenth (**S**, two runs), with clients far inside their limits. The table at the top takes the slowest of these (**E**): **no rebuild of hours has been run**.
Four hours for a full disk need 944 MB/s, which is about 160 ms a second from each of some 200 sources. On full disks that is about all that clients and garbage collection leave at half of the peak (**E**), and at the
peak it will be slower. On twelve disks, each gave 9 to 11 MB/s (**M**).
[The journal](rebuilding-on-hard-disks.md#1800-disks) says what was scaled down.

Leave room to rebuild into: disks are filled to 95% at most, so at 85% the cluster can absorb the loss of a tenth of them (**E**).
