# The whole benchmark, in one sitting

Until now each target had been measured by whoever worked on it, on the build of the hour. This is `cargo xtask bench` from start to end, once, at `e62a7b5`. It took 23 minutes on a
virtual machine with 32 cores and one disk. No answer was wrong. One later fix, to [what counts as a failed put](a-failed-put-that-rots.md), is not in it.

**The machine was not quiet.** The hard disks had it nearly to themselves. But all through the scenarios on flash, builds or a simulation used 8 to 12 of the load's 16 cores, and until `killed-node` another
store was using the same device. We do not know how much of each miss is owed to that. Some is: `thumbnails` reached 57,705 here and [74,830 on a quiet machine](baseline.md#the-final-comparison),
and `rebuild` had been [within the limits three times in three](tails-under-faults.md) on one. Ratios are to the other stores' figures from an earlier sitting.

What it shows all the same:

- **Every target for hard disks was met**, the burst on full disks for the first time on real processes. That is one run; the two before the last change to the reserve missed it.
- **`archive` on flash does not keep its tails through a fault.** All four such scenarios missed, and two had requests fail. Here every node's disks are files on one device, which the load alone keeps
  busy; an earlier rebuild with disks in memory was within the limits. Next we would give each node a device of its own, to tell the store's fault from the machine's.
- **An overload on flash is survived, but not told early.** The "other failures" are requests that the load never sent, for want of a free connection.
- **A full disk costs `thumbnails` three quarters of its rate.** We did not look into it.

| Scenario | Target | Measured | |
|---|---|--:|---|
| hdd-peak | failed requests: at most 0 | 0 | met |
| hdd-peak | p99 of gets, puts, ms: under 50, 100 | 24.2, 68.1 | met |
| hdd-peak | ms of a disk's second: seeks, transfer, flushes, reclamation and index, idle | 384, 140, 397, 4, 74 |  |
| hdd-beyond-peak | failed requests: at most 0 | 0 | met |
| hdd-beyond-peak | p99 of gets, puts, ms: under 50, 100 | 27.0, 81.4 | met |
| hdd-beyond-peak | ms of a disk's second: seeks, transfer, flushes, reclamation and index, idle | 492, 195, 279, 5, 29 |  |
| hdd-killed-node | failed requests: at most 0 | 0 | met |
| hdd-killed-node | p99 of gets, puts, ms: under 50, 100 | 24.7, 72.7 | met |
| hdd-killed-node | ms of a disk's second: seeks, transfer, flushes, reclamation and index, idle | 390, 151, 379, 4, 75 |  |
| hdd-rebuild | failed requests: at most 0 | 0 | met |
| hdd-rebuild | worst second's get p99, ms: at most 100 | 33 at 7 s | met |
| hdd-rebuild | worst second's put p99, ms: at most 500 | 110 at 10 s | met |
| hdd-rebuild | p99 of gets, puts, ms: under 50, 100 | 24.8, 84.0 | met |
| hdd-rebuild | rebuild, MB/s from each disk: at least 10 | 11.1 | met |
| hdd-full | times that an object was replaced beforehand | 3.0 |  |
| hdd-full | % live at first, before the burst and after (fullest disk) | 85.4 (89.0), 84.8 (86.7), 83.2 (86.7) |  |
| hdd-full | MB free on a disk at those times (least) | 301 (214), 441 (344), 213 (101) |  |
| hdd-full | failed requests: at most 0 | 0 | met |
| hdd-full | at 70, p99 of gets, puts, ms: under 50, 100 | 29.8, 74.2 | met |
| hdd-full | at 70, room reclaimed, % of what was put: at least 95 | 110.4 | met |
| hdd-full | at 70, ms of a disk's second: seeks, transfer, flushes, reclamation and index, idle | 283, 70, 178, 445, 24 |  |
| hdd-full | in the burst, p99 of gets, puts, ms: under 50, 100 | 32.4, 84.5 | met |
| hdd-full | in the burst, ms of a disk's second: seeks, transfer, flushes, reclamation and index, idle | 407, 135, 171, 269, 19 |  |
| killed-node-hdd | failed requests: at most 0 | 0 | met |
| killed-node-hdd | worst second's get p99, ms: at most 100 | 29 at 5 s | met |
| killed-node-hdd | worst second's put p99, ms: at most 500 | 101 at 14 s | met |
| killed-node-hdd | p99 of gets, puts, ms: under 50, 100 | 21.6, 73.2 | met |
| paused-node-hdd | failed requests: at most 0 | 0 | met |
| paused-node-hdd | worst second's get p99, ms: at most 100 | 41 at 5 s | met |
| paused-node-hdd | worst second's put p99, ms: at most 500 | 287 at 5 s | met |
| paused-node-hdd | p99 of gets, puts, ms: under 50, 100 | 22.1, 72.7 | met |
| slow-disk-hdd | failed requests: at most 0 | 0 | met |
| slow-disk-hdd | worst second's get p99, ms: at most 100 | 25 at 5 s | met |
| slow-disk-hdd | worst second's put p99, ms: at most 500 | 77 at 5 s | met |
| slow-disk-hdd | p99 of gets, puts, ms: under 50, 100 | 20.6, 56.1 | met |
| overload-hdd | served, % of 4135 ops/s: at least 80 | 144.8 | met |
| overload-hdd | of the excess from a second in, % told SlowDown: at least 99 | 100.0 | met |
| overload-hdd | failures other than SlowDown, in all | 0 |  |
| overload-hdd | p99 of served gets, ms: at most 1000 | 856 | met |
| overload-hdd | a node's memory, MiB: at most 2304 | 655 | met |
| overload-hdd | failures from a second after: at most 0 | 0 | met |
| thumbnails | the best other store as recorded, ops/s, and a core-second | 7058, 482 |  |
| thumbnails | as defined, closed loop, ops/s, and a core-second | 57705, 5095 |  |
| thumbnails | as defined, 51935 offered, p99 of gets, puts, ms: under 50, 100 | 14.0, 27.4 | met |
| thumbnails | as defined, within the limits, ops/s, and a core-second | 51946, 4811 |  |
| thumbnails | times the best other store: at least 15 | 7.4 | **missed** |
| thumbnails | the same a core-second: at least 15 | 10.0 | **missed** |
| thumbnails | uniform, ten times the cache, closed loop, ops/s, and a core-second | 51361, 4206 |  |
| thumbnails | uniform, ten times the cache, 41089 offered, p99 of gets, puts, ms: under 50, 100 | 9.1, 21.2 | met |
| thumbnails | uniform, ten times the cache, within the limits, ops/s, and a core-second | 40976, 3590 |  |
| thumbnails | 85% full, closed loop, ops/s, and a core-second | 13126, 2026 |  |
| thumbnails | 85% full, 10501 offered, p99 of gets, puts, ms: under 50, 100 | 2.2, 6.1 | met |
| thumbnails | 85% full, within the limits, ops/s, and a core-second | 10551, 1787 |  |
| archive | the best other store as recorded, ops/s, and a core-second | 4732, 339 |  |
| archive | fio writes, MB/s | 1283 |  |
| archive | as defined, closed loop, ops/s, and a core-second | 13210, 1443 |  |
| archive | as defined, 11889 offered, p99 of gets, puts, ms: under 50, 100 | 29.7, 142.3 | **missed** |
| archive | as defined, 10568 offered, p99 of gets, puts, ms: under 50, 100 | 26.0, 210.9 | **missed** |
| archive | as defined, 8587 offered, p99 of gets, puts, ms: under 50, 100 | 10.7, 60.7 | met |
| archive | as defined, within the limits, ops/s, and a core-second | 8554, 1113 |  |
| archive | 3 times the best other store, or copies written at 70% of fio's rate | 1.81 times, 66% | **missed** |
| archive | uniform, ten times the cache, closed loop, ops/s, and a core-second | 8082, 1183 |  |
| archive | uniform, ten times the cache, 6465 offered, p99 of gets, puts, ms: under 50, 100 | 60.4, 225.3 | **missed** |
| archive | uniform, ten times the cache, 4849 offered, p99 of gets, puts, ms: under 50, 100 | 28.5, 227.3 | **missed** |
| archive | 85% full, closed loop, ops/s, and a core-second | 5022, 1014 |  |
| archive | 85% full, 4017 offered, p99 of gets, puts, ms: under 50, 100 | 11.5, 61.2 | met |
| archive | 85% full, within the limits, ops/s, and a core-second | 4044, 847 |  |
| large-object | fio reads, and writes, MB/s | 1739, 1284 |  |
| large-object | read, MB/s: at least 1000 | 1265 | met |
| large-object | read, thumbnails, p99 of gets, puts, ms: under 50, 100 | 10.8, 29.6 | met |
| large-object | uploaded, MB/s: at least 300 | 655 | met |
| large-object | uploaded, thumbnails, p99 of gets, puts, ms: under 50, 100 | 8.6, 31.6 | met |
| large-object | uploaded a part at a time, MB/s | 352 |  |
| large-object | uploaded a part at a time, thumbnails, p99 of gets, puts, ms: under 50, 100 | 5.8, 52.7 | met |
| large-object | put in one request, MB/s | 287 |  |
| large-object | put in one request, thumbnails, p99 of gets, puts, ms: under 50, 100 | 80.4, 150.5 | **missed** |
| idle | a node's memory, MiB: at most 100 | 32 | met |
| idle | thousandths of a core: at most 10 | 4 | met |
| killed-node | failed requests: at most 0 | 0 | met |
| killed-node | worst second's get p99, ms: at most 100 | 11 at 15 s | met |
| killed-node | worst second's put p99, ms: at most 500 | 67 at 5 s | met |
| killed-node | p99 of gets, puts, ms: under 50, 100 | 5.0, 15.1 | met |
| paused-node | failed requests: at most 0 | 0 | met |
| paused-node | worst second's get p99, ms: at most 100 | 74 at 1 s | met |
| paused-node | worst second's put p99, ms: at most 500 | 129 at 5 s | met |
| paused-node | p99 of gets, puts, ms: under 50, 100 | 30.1, 70.1 | met |
| slow-disk | failed requests: at most 0 | 0 | met |
| slow-disk | worst second's get p99, ms: at most 100 | 13 at 10 s | met |
| slow-disk | worst second's put p99, ms: at most 500 | 412 at 5 s | met |
| slow-disk | p99 of gets, puts, ms: under 50, 100 | 5.6, 19.2 | met |
| rebuild | failed requests: at most 0 | 0 | met |
| rebuild | worst second's get p99, ms: at most 100 | 506 at 19 s | **missed** |
| rebuild | worst second's put p99, ms: at most 500 | 696 at 19 s | **missed** |
| rebuild | p99 of gets, puts, ms: under 50, 100 | 145.4, 561.2 | **missed** |
| rebuild | seconds until rebuilt: at most 30 | 17 | met |
| killed-node-archive | failed requests: at most 0 | 0 | met |
| killed-node-archive | worst second's get p99, ms: at most 100 | 1671 at 5 s | **missed** |
| killed-node-archive | worst second's put p99, ms: at most 500 | 692 at 6 s | **missed** |
| killed-node-archive | p99 of gets, puts, ms: under 50, 100 | 311.3, 569.3 | **missed** |
| paused-node-archive | failed requests: at most 0 | 0 | met |
| paused-node-archive | worst second's get p99, ms: at most 100 | 63 at 6 s | met |
| paused-node-archive | worst second's put p99, ms: at most 500 | 463 at 6 s | met |
| paused-node-archive | p99 of gets, puts, ms: under 50, 100 | 9.2, 325.6 | **missed** |
| slow-disk-archive | failed requests: at most 0 | 2 | **missed** |
| slow-disk-archive | worst second's get p99, ms: at most 100 | 1130 at 22 s | **missed** |
| slow-disk-archive | worst second's put p99, ms: at most 500 | 1139 at 5 s | **missed** |
| slow-disk-archive | p99 of gets, puts, ms: under 50, 100 | 331.8, 983.0 | **missed** |
| rebuild-archive | failed requests: at most 0 | 3183 | **missed** |
| rebuild-archive | worst second's get p99, ms: at most 100 | 770 at 0 s | **missed** |
| rebuild-archive | worst second's put p99, ms: at most 500 | 872 at 6 s | **missed** |
| rebuild-archive | p99 of gets, puts, ms: under 50, 100 | inf, inf | **missed** |
| rebuild-archive | seconds until rebuilt: at most 30 | 24 | met |
| overload | served, % of 93105 ops/s: at least 80 | 88.3 | met |
| overload | of the excess from a second in, % told SlowDown: at least 99 | 5.6 | **missed** |
| overload | failures other than SlowDown, in all | 1866434 |  |
| overload | p99 of served gets, ms: at most 1000 | 369 | met |
| overload | a node's memory, MiB: at most 2304 | 686 | met |
| overload | failures from a second after: at most 0 | 0 | met |
| overload-archive | served, % of 16004 ops/s: at least 80 | 98.8 | met |
| overload-archive | of the excess from a second in, % told SlowDown: at least 99 | 33.8 | **missed** |
| overload-archive | failures other than SlowDown, in all | 219398 |  |
| overload-archive | p99 of served gets, ms: at most 1000 | 2753 | **missed** |
| overload-archive | a node's memory, MiB: at most 2304 | 1904 | met |
| overload-archive | failures from a second after: at most 0 | 0 | met |
| hot-key | served, % of 94788 ops/s: at least 50 | 99.5 | met |
