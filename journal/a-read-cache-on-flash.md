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
| Admit everything, first in first out | 43.1, 9.8 | failed the test's own bound before it ran | 27.5 | 1.0 |
| Fill 70%; 80%; 90% of the ring, not 85% | 11.9, 11.1; 11.0, 10.7; 10.3, 10.3 | 25.4; 23.2; 21.6 | 2.2; 3.6; 7.9 | 1.8; 2.5; 4.6 |
| Assume 1; 4; 8 uses more than were seen, not 2 | 11.3, 9.7; 10.4, 11.3; 10.8, 12.0 | 24.0; 21.7; 21.6 | 5.6; 4.8; 4.3 | 3.3; 3.3; 3.1 |
| Halve the counts four times as often (**kept**); a quarter as often | 9.6, 10.8; 11.3, 10.4 | 21.0; 23.2 | 5.8; 4.9 | 3.4; 3.3 |

Weighing size is nearly all of the gain. By arithmetic, an ideal cache of 8% holds every object up to 128 KiB, and misses 18 of 100 gets of even popularity.

**A mistake that a test found.** At first a new record displaced one of equal worth. A scan of large objects then turned the ring at full speed, until the small objects had gone 15 turns without a use and were dropped. A newcomer must now be worth more.

## Memory, and the time to open

`opening_with_130_million_entries` loads the pages of a cache of 2.7 TB from a simulated disk. The table took **20.1 bytes an entry**, or 2.6 GB, and had no slot for 0.2% of them.
Loading took **78 s of one core**, on a machine with five times more work than cores. A real drive adds the time to read 10.5 GB. The node serves meanwhile, and each entry is used as soon as it is found. Nothing is written to the cache until the end.
