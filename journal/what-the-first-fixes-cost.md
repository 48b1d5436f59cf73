# What the first fixes after 0.2.0 cost

Commits fa590a3d and 747fa625 ran in turn, three times each, on an idle machine of 32 cores. Each run was `cairn bench` for 10 s in a closed loop, against a new `cairn dev` whose disks were in memory.
So these figures show the cost in processor time, and say nothing of hard disks.

| Objects | Operations a second, before | After | For each core-second, before | After |
|---|---|---|---|---|
| 2 to 48 KiB | 29,683, 36,835, 37,440 | 34,953, 35,464, 37,214 | 2,075, 2,323, 2,352 | 2,272, 2,255, 2,294 |
| The same, versioned | 28,348, 30,431, 30,520 | 29,727, 29,601, 30,166 | 1,843, 1,908, 1,913 | 1,876, 1,872, 1,865 |
| 100 to 900 KiB | 10,162, 12,495, 12,627 | 12,290, 12,224, 12,447 | 553, 582, 579 | 579, 567, 568 |
| 2 to 12 MiB, over TLS | 815, 872, 897 | 875, 862, 878 | 43, 43, 44 | 43, 42, 43 |

By the medians a request costs 2 to 3% more. The first run of the old build was disturbed by the machine's other users, and without it the ranges for each core-second hardly overlap.
The fixes were not timed one by one. [All of them together](what-the-fixes-cost-together.md) were measured later.

## The fixes of healing, backups and listings

Commits f84e09a5 and 25dc9b12 ran in the same way, for 8 s. Each listing is the median of 31 first pages, just after the load. The host was so busy that one build's rate varied fivefold, so **these runs could not show a cost of under a third**.

| | Before | After |
|---|---|---|
| 3 to 40 KiB, operations for each core-second | 1,503, 1,589, 2,196 | 1,446, 1,692, 1,715 |
| The same, versioned | 1,293, 1,737, 1,913 | 1,217, 1,431, 1,398 |
| 1 to 9 MiB | 37, 59, 54 | 44, 51, 59 |
| A page of 10 keys, versioned, in ms | 3.2, 3.0, 2.9 | 5.2, 4.5, 4.7 |
| A page of 1,000 | 21, 35, 56 | 55, 51, 57 |

Versioned buckets were slower in each pair, and only their short pages lie outside the old range. The new build waited longer for the host's processors in two of the three pairs. This should be measured again on a quiet host.
