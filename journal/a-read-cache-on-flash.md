# A read cache on flash

**Problem.** The figures for hard disks assume caches of 2% of the data. For twelve full disks of 16 TB that is 1.1 TB a node, so only flash can make them true.
A cache in memory is also cold after each restart, and cold caches had sent an earlier study's prototype into an overload that never ended.

## Why not `foyer`

I read the source of 0.22.6, and did not build or time it.

- **Memory.** Its index is a `HashMap<u64, Index>` with values of 32 bytes. By arithmetic, 130 million entries need 2^28 buckets of 41 bytes: 11 GB, or 85 bytes an entry.
- **Simulation.** It spawns on tokio, and reads the real clock. Behind a trait, the simulator would test a stand-in, and not the code that meets torn writes.
- **Hangs.** Its storage crate has no timeouts. Those, the names and the admission policy would have been ours anyway.
- It brings 21 more crates, two of them C libraries for compression.

## The design

A ring of 1 MiB segments, a page for each that lists its records, and a table of fixed size in memory. One task writes. Before it writes over the oldest segment, it copies the records that are still worth their room.
The table knows how many bytes it has of each worth, so "worth its room" is exact: the record is among the best that fill 85% of the ring.

Two designs were not built. Slots in size classes need no copying, but round each thumbnail up to sectors, and write at random. Greedy victims copy less than a ring does, but need a table of segments, where a ring needs one number.

### What a record must name

The cache in memory trusts a version. That is not enough for one that outlives its process.

| What happens | Why no answer is wrong |
|---|---|
| Rot, a torn or misdirected write, an old image of the file, another node's file | A record is verified on each read, and must name what the replica's own index has just shown: key, version, size and all attributes. |
| Another cluster's file, or a change of size | The cluster's id and the size seed each header's checksum. |
| The node's disks are wiped | Their indexes show nothing, so nothing is served. Once a key is rebuilt, its record is good again. |
| A bucket is removed, or a partition moves | Likewise. Records that no delete frees go after 15 turns of the ring without a use. |
| Everything but the flash is restored from backups | A plain write's version has 64 random bits. **A conditional write's has none.** Two changes of tags, one on each side of a restore, can have the same version, ETag and time. So such records name their process too. |

That last rule makes conditional writes cold after a restart. The alternative was to note each disk's flush count in the file, and drop the file if a disk has gone back. That is one more mechanism that meets restores, and would buy only hits.

## Admission

`hits_under_archive` in `cache/flash/figures.rs` runs the real cache under a model of one node's share of `archive`, with flash of 8% and no cache in memory. One run each, with one thing changed from the first row.

| | Zipf: of 100 gets, misses and MB read | Even: misses | GB written, under Zipf | Bytes written for each new one |
|---|--:|--:|--:|--:|
| First version | 10.6, 10.6 | 22.3 | 5.1 | 3.3 |
| Admit everything, first in first out | 43.1, 9.8 | not run | 27.5 | 1.0 |
| Fill 70%; 80%; 90% of the ring, not 85% | 11.9, 11.1; 11.0, 10.7; 10.3, 10.3 | 25.4; 23.2; 21.6 | 2.2; 3.6; 7.9 | 1.8; 2.5; 4.6 |
| Assume 1; 4; 8 uses more than were seen, not 2 | 11.3, 9.7; 10.4, 11.3; 10.8, 12.0 | 24.0; 21.7; 21.6 | 5.6; 4.8; 4.3 | 3.3; 3.3; 3.1 |
| Halve the counts four times as often (**kept**); a quarter as often | 9.6, 10.8; 11.3, 10.4 | 21.0; 23.2 | 5.8; 4.9 | 3.4; 3.3 |

Weighing size is nearly all of the gain. By arithmetic, an ideal cache of 8% holds every object up to 128 KiB, and misses 18 of 100 gets of even popularity.

**A mistake that a test found.** At first a new record displaced one of equal worth. A scan of large objects then turned the ring at full speed, until the small objects had gone 15 turns without a use and were dropped. A newcomer must now be worth more.

## Memory, and the time to open

`opening_with_130_million_entries` loads the pages of a cache of 2.7 TB from a simulated disk. The table took **20.1 bytes an entry**, or 2.6 GB, and had no slot for 0.2% of them.
Loading took **78 s of one core**, on a machine with five times more work than cores. A real drive adds the time to read 10.5 GB. The node serves meanwhile, and each entry is used as soon as it is found. Nothing is written to the cache until the end.

## On real processes

**In two runs of three, flash of 8% held 240 operations a second a disk under Zipf's law, and 142 with even popularity. The other run missed at every rate.** The aims of 300 and 200 are missed.

Commit 275a8748 took turns with c685abbc, which has no flash cache. Neither has the later shedding at a disk. Each turn ran four clusters on 32 cores, each of three disks of 8 GiB on platter, 85% full, aged and scrubbing. The flash was a file in memory, so no real drive was timed.

    cargo xtask full-disks --runs 1 --at-once 4 --cluster "--rate 200,220 --cache-percent 0.5 --flash-percent 8" ... -- --settle-seconds 20 --seconds 60

Each cell has the p99 of get/put in ms, for runs 1, 2 and 3. Bold ones held. "None" means that over 1% of requests failed.

| Caches | Rate | Zipf | Rate | Even |
|---|--:|---|--:|---|
| Memory 2% | 200 | 87/155, 87/222, 823/1,450 | 142 | none, none, none |
| Memory 8.5% | 240 | 46/124, 49/124, 983/1,491 | 165 | 68/115, 90/1,712, 1,368/4,817 |
| Flash 8%, memory 0.5% | 200 | **34/94**, 680/1,319, **33/92** | 142 | **38/94**, 553/950, **41/97** |
| | 220 | **34/95**, 827/1,499, **35/96** | 155 | 50/107, 537/1,016, 46/104 |
| | 240 | **36/98**, 614/1,163, **36/99** | 165 | 60/112, 610/1,671, 56/108 |
| | 270 | 70/569, 3,162/7,275, 63/133 | 180 | 102/176, none, 64/119 |

- **Run 2 with flash was probably spoilt by the host**, which kept the machine's processors waiting for 802 s, against 71 and 40 in the others. Platter's own answers were late 1.4 to 1.9 times a second in all four clusters, and the disks did the same work as in the other runs.
  The older commit's run 3 looks the same. It was not repeated, so by the worst of three runs, no rate is shown to hold.
- With flash, requests failed only in run 2, at 270 and at 180. Where the limits held, puts over 1 MiB had a p99 of 0.5 to 1.8 s.

### Where the second goes

This is `hard-disks`, in simulated time, with one run each. It agrees with the quiet runs that 240 holds and 270 does not.

| Flash | Rate | p99 | Gets | Commits | Large bodies | Garbage collection | Scrub | All, in ms |
|--:|--:|---|--:|--:|--:|--:|--:|--:|
| 8% | 240 | **38/95** | 306 | 263 | 182 | 178 | 50 | 982 |
| 8% | 270 | 55/632, and 1% refused | 354 | 256 | 189 | 146 | 47 | 996 |
| 30% | 300 | **23/86** | 150 | 277 | 222 | 222 | 37 | 912 |

**Writes are now the bottleneck.** At 300 they and the scrub take 760 ms, and gets at 8% would need about 380 more. None of the changes to admission above spares gets more than about a tenth of their misses. To reach 300 takes more flash, or cheaper writes.

Flash did better than as much memory, so I guessed that its weighing of uses would help the cache in memory too (commit 8193aab5). It did not. With 2% at 160 and 180, gets took 349 and 398 ms of a simulated second as they are.
With two assumed uses they took 400 and 403, and with half of one 359 and 385. Why memory did worse was not found.

## What it costs, and what is left

- A put at a key's home copies its body once more, and each get there takes one lock that the node shares. Processor time was not measured by itself.
- Gets of a node that is away go to caches that do not have its objects. Rebuilds do not read from flash.
- A get of over 1 MiB is shed by an overloaded disk even if all of it is on flash.
