# The baseline

The commit `8fd3ddf` is the first version that does the whole job, before any work on speed. Later figures are held against it.

**Measured at `7aa2128`**, on an otherwise idle virtual machine with 32 AMD EPYC cores and one virtual disk under ext4. Three
nodes of each store ran on 16 cores, and `cairn bench` on the other 16: a closed loop of 128 clients, 6 s after 1 s of warm-up,
SigV4 with unsigned payloads, every byte checked. The stores took turns for three rounds, each run on a fresh cluster:

    cargo xtask compare --runs 1 --bench '--clients 128 --duration 6s --warmup 1s' STORE...

Figures are medians, with the lowest and highest in brackets. No store gave a wrong answer, and the only failures were six
requests in one of Garage's `archive` runs.

| `thumbnails`, 20,000 objects | ops/s | per server core-second | get p99 to first byte, ms | put p99, ms |
|---|--:|--:|--:|--:|
| **Cairn** | **39,982** (39,486 to 42,952) | **3,166** (3,137 to 3,413) | 6.4 | 13.5 |
| SeaweedFS 4.48 | 6,005 (5,693 to 6,006) | 412 (388 to 412) | 55.0 | 78.3 |
| Ceph RGW 16.2 | 5,697 (5,056 to 5,814) | 406 (359 to 415) | 31.6 | 116.7 |
| Garage 2.5, fsync off | 3,676 (3,415 to 3,873) | 390 (356 to 403) | 73.2 | 155.6 |

| `archive`, 6,000 objects | ops/s | per server core-second | get p99 to first byte, ms | put p99, ms |
|---|--:|--:|--:|--:|
| **Cairn** | **10,995** (10,308 to 11,276) | **1,002** (953 to 1,070) | 35.8 | 70.1 |
| SeaweedFS 4.48 | 3,821 (1,364 to 4,356) | 258 (187 to 296) | 89.1 | 163.8 |
| Ceph RGW 16.2 | 3,840 (1,746 to 3,850) | 275 (225 to 281) | 51.5 | 167.9 |
| Garage 2.5, fsync off | 3,102 (1,534 to 3,159) | 259 (208 to 260) | 230.4 | 274.4 |

So Cairn starts at 6.7 times the best of them on `thumbnails` (7.7 times per core-second), and 2.9 times on `archive` (3.6).
On `thumbnails` it kept about 12.6 of its 16 cores busy, and the load took 2.

**Settings.** All keep three copies. Cairn: `cairn dev --disk-size 4GiB`, two disk files a node, all else by default, so with real
flushes, encrypted node traffic and a cache of 256 MiB a node. SeaweedFS: fsync turned on, its index in a three-member etcd. Ceph:
one BlueStore OSD on a sparse file and one gateway a node, with settings for flash; Pacific is an old release. Garage: its default
of no fsync, which flatters it (with fsync, a trial on a busy machine gave 482 ops/s on `archive`), and `TCP_NODELAY` forced on.

**What to distrust.**

- In the third round the host took processor time from the machine (474 s of waiting in all, against 1 to 3 s in the others). It
  seems to have fallen on the other stores' `archive` runs, whose lowest figures all come from there. Against SeaweedFS's best run,
  Cairn's median is 2.5 times.
- The runs are short, and the disks nearly empty, so no store was reclaiming space in earnest. Most of `thumbnails` fits in a cache.
- Latencies from a closed loop mostly show the length of the queue. All three rounds used one seed.
- The commit that was measured is not quite the one that is marked. At `7aa2128` the test of a 2 GB put failed, as that disk's extents
  were too small for it; the marked commit has the fix, and other changes, mostly to rare paths, that were not timed.
