# Why the rebuild tests seemed to hang

After the oracle was tightened, the two tests in `crates/sim/tests/cluster/rebuild.rs` did not end
for several of us. The machine was overloaded, so each took that for the reason. There were two others.

**The oracle read a disk's whole past for each entry that it forgot.** To learn whether a disk had an
entry when it last read the map, the check of last copies worked out when the entry had arrived, with
an autopsy of every state back to then. A disk that is 85% full has more states than the cache of
autopsies holds. Stack samples of the runs that did not end were nearly all in that walk. It now stops
at the time that it is compared with, which gives the same verdict. Random runs have small disks, and
scenes have no budget of steps, so nothing had named it.

| CPU seconds for seed 0, with its trace; one run each | Before the tightening | After | Now |
|---|--:|--:|--:|
| A full disk is rebuilt | 64 | stopped unfinished | 71 |
| No room to rebuild | 34 | 43 | 40 |

**The tests ran about 700 simulations at once.** The harness starts a test on each of 32 cores, and each
test started a thread for each seed. The process had 707 threads and 14 GB, used one or two cores, and
had finished no test after two minutes. Most threads waited for a lock, and 34 for the kernel to grow the
C library's heaps. Now all campaigns of a process share one permit for each core, the tests use the
simulator's allocator, and each thread interns the names of paths for itself. The three were changed
together, so we do not know what each is worth.

A wrong turn: the first comparison showed no regression, because the "old" binary was in fact a new one.

The two tests still cost about 30 minutes of CPU between them, by the figures above, and are the first
place to look if the suite must get shorter.
