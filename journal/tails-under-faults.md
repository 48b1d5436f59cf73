# The slowest requests while something fails, on flash

`cargo xtask bench` on a quiet machine, one run each: four nodes sharing 16 cores, `thumbnails` at half of peak (about 25,000
ops/s) through three of them, for 20 s with the fault at 5 s. The build was release without LTO, from before the work on the hot path, and had
the pacing that is described below. The targets are no failure, 100 and 500 ms in the worst second, and 50 and 100 ms overall.

| Fault | Failed | Worst second's p99: get, put, ms | Whole run's p99 | |
|---|--:|--:|--:|---|
| node paused for 10 s | 0 | 80, 125 | 41, 70 | met |
| a disk 100 times slower | 0 | 97, 212 | 26, 61 | met |
| node killed | 0 | 217, 245 | 58, 91 | **missed** |
| node killed and rebuilt, in 11 s | 3,570 | 252, 348 | 125, 237 | **missed** |

I had expected to have to tune hedging, and did not touch it. In the runs with a kill and with a slow disk the gets' worst second was
the third, *before* the fault. I did not find out why; the host was also taking processor time from the first of them. With a pause, the
worst seconds were those in which the node came back and caught up.

## Copies take the processors

The rebuild's miss is real: its worst second is the one in which copying begins, and the failures are [refusals](refusing-without-starving.md).
Copies are paced by each disk's own latency, which on flash may not see a queue for processors. And the allowance starts from 2 GiB/s,
so halving it takes most of a second to have any effect.

I tried having copies also yield when more than 32 inquiries were waiting 5 ms on average, and halving the rate actually used (commit
91cd059). On a busy machine the worst second's get p99 was 999 ms with it, and 303 and 1,180 ms in two runs without: noise. On the quiet
one it missed, as above, and there was no run without it to compare. So it was taken out again.

Next I would profile the first seconds of a rebuild, as the index passes and comparisons are not paced at all, and start the allowance
from its floor.
