# What the fixes after 0.2.0 cost together

Commits fa590a3d and e98f8915 ran in turn, three times each, on an idle machine of 32 cores. The fixes after e98f8915 were not timed.
**No cost shows in throughput or in the tail of small puts. Gets on a plain hard disk may be 1 to 3 ms slower, and the tail of large puts was longer in most pairs.**

## Small objects

`cairn bench --size 3KiB..44KiB --clients 128` ran for 8 s against a new `cairn dev`. Its disks were files in memory, which stand in for flash, so this is the cost in processor time.

| | 0.2.0 | After |
|---|---|---|
| Operations a second | 41,994, 37,247, 44,504 | 43,353, 42,349, 41,335 |
| For each core-second | 2,325, 2,371, 2,551 | 2,487, 2,426, 2,378 |
| Versioned, a second | 30,475, 30,182, 32,575 | 34,244, 31,806, 32,668 |
| For each core-second | 1,944, 1,916, 1,980 | 2,022, 1,898, 1,963 |

The host kept the processors waiting in the old build's second run. The 2 to 3% that [the first fixes](what-the-first-fixes-cost.md) seemed to cost is within this noise.

## Hard disks that are 85% full

`cargo xtask full-disks --runs 1` ran the three clusters below side by side, with the write cache off. The first and the second shared sixteen cores. Each pair is the p99 of gets and of puts of up to 1 MiB, in ms.

| | 0.2.0 | After |
|---|---|---|
| Three disks, at 142 | 34/91, 37/92, 36/91 | 36/91, 39/92, 38/90 |
| Their larger puts | 483, 541, 938 | 684, 655, 979 |
| With flash of 8%, at 200 | 35/92, 33/94, 33/91 | 37/93, 33/91, 32/90 |
| Their larger puts | 672, 528, 569 | 557, 2,671, 635 |
| Twelve disks of 4 GiB with flash, at 142 | 29/86, 30/87, 31/88 | 30/86, 30/86, 31/88 |
| Failed requests | 0, 0, 5 | 0, 0, 0 |
| As a node dies | 33/88, 32/87, 32/90 | 33/89, 32/88, 35/90 |
| Failed requests | 11, 0, 0 | 0, 0, 0 |
| In the rebuild | 35/93, 37/91, 35/122 | 37/113, 36/92, 36/96 |
| Its larger puts | 729, 819, 1,262 | 2,769, 954, 1,319 |
| Failed requests | 0, 0, 38 | 40, 4, 0 |

No request failed on three disks. Eleven disks cannot hold the twelfth's data, so that rebuild fills them. The failures' codes were not kept. [A later fix](bugs/no-room-after-a-node-returns.md) stops such a rebuild earlier.

The review of fa590a3d missed the limits at 200 in both of its runs, with 53/125 and 40/100.4 ms. Here both builds kept them in all three. We did not find out why they differ.
