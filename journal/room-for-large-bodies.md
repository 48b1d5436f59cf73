# Room for large bodies: a model

**The problem.** On a full 16 TB disk, garbage collection [takes the largest part of each second](a-drives-mechanics.md#where-a-disks-second-goes), and most of what it moves is large bodies.
**Nothing here is built.** These figures are from a throwaway model of extents alone, made to choose what to build first.

The model has 1,000 extents of 128 MiB, of which 2.3% are kept free. It has the sizes of `archive`, even lifetimes and greedy victims, and is measured over ten turnovers of the spare room after ten more.
An extent can be split into *small extents*, each of which takes one chunk. A body above a threshold takes whole small extents, by best fit among runs of free ones, and its remainder goes to the log.

| 85% full | Moved for each byte put | Read by garbage collection | Share that goes through the log |
|---|--:|--:|--:|
| As now (the real code moves 2.8) | 2.61 | 3.62 | 1.00 |
| Small extents of 1 MiB, bodies over 1 MiB | 0.41 | 0.78 | 0.37 |
| 512 KiB, over 1 MiB | 0.32 | 0.64 | 0.32 |
| 256 KiB, over 1 MiB | 0.29 | 0.59 | 0.30 |
| 256 KiB, over 512 KiB | 0.20 | 0.46 | 0.26 |
| 256 KiB, over 1 MiB, with 200 extents | 0.44 | 0.74 | 0.30 |
| 256 KiB, over 1 MiB, 90% full | 0.69 | 0.99 | 0.30 |

I expected holes to scatter the bodies, and gave the allocator a rule for when to accept that. It was not needed: with best fit a body lay in 1.01 runs, and holes took 0.9 to 1.6% of the disk.
With 200 extents they took 3.3%, so the scale model of 16 GiB will look worse than a real disk.

Split extents end up as about 60% of the disk. The log and the small objects could then keep to a band of the rest, which would shorten seeks too. The model has no head, so that is untested.
