# Passes over the whole index

A full disk has 45 million keys. An earlier study, at 3 million, found that dropping tombstones read all of them every five minutes, and that a disk had no vote after a crash until it had worked out its digests from all of them.

## Measured

Three nodes of one disk each, in memory, each filled through the store with the same 45 million keys of 40 bytes: an index of 2.7 GB. `seal_every` was 20 s. The machine had 70 to 150 runnable threads on 32 cores.
"Before" is a release build and "after" a development build, which is the slower kind.

| | Before | After |
|---|--:|--:|
| From the start after a SIGKILL until whole, with 100 missed puts | 40.2 s, 33.7 cpu-s (one run) | 0.5 s, 0.4 to 0.5 cpu-s (three runs) |
| The same with the timing of a hard disk | not run | 1.5, 1.6 and 1.7 s |
| All three nodes under 10 deletes a second, once tombstones expire | 1,200 to 1,700 cpu-ms a second | 53 to 63 |
| The survey of split extents, with the timing of a hard disk | not run | ends after 51 s and 44 cpu-s; the disk was whole after 1.7 s |

The first two rows are due to the saved digests alone, and the third to the search for tombstones alone. The log was short at each crash. The longest adds about a second on a hard disk, by arithmetic.

The first run after the change showed one whole pass, 150 s after the start. That is when the first scrub of that opening was due, which needs a pass, but no trace proves that it was that. A second run of 160 s had none after its start, nor had one at 3 million keys.

## Digests in the checkpoint

| Option | |
|---|---|
| A file in `state_dir` | It must match the disk at one position of the log, through crashes and restores of either. Not built. |
| Notes in the index | Every write would rewrite one. Not built. |
| In the checkpoint, looking up what each replayed write replaced | A seek for each: a minute for 8,000 overwrites, by arithmetic. Not built. |
| **In the checkpoint, with the replaced version in the log** | Built. Recovery still reads no leaf. |

The store knows nothing of partitions. It asks its observer for bytes at each checkpoint, and gives them to the next opening's observer, followed by the changes since. Together they are the *summary*.
An opening takes a checkpoint before it has an observer, so the changes are stored too.

A summary is only a shortcut. The index is read as before if the summary is damaged, found no room, is for another number of partitions, or would be over a sixteenth of the index. So it is once after a split and once after the upgrade.

It costs about 2.5 KB a partition in each checkpoint, 13 bytes for each slice and epoch that has tombstones, and some 30 bytes of log for each overwrite, all by arithmetic.
A restart also no longer mends a digest that a bug has made wrong. So in half of the store simulator's runs each observer takes over from the last, and the final one is compared with a scan.

Two things failed on the way. With no bound on its size, the simulator found an empty store that kept an extent for a summary that nobody had taken over.
And logging replaced versions on every disk made a test of garbage collection move 418 objects where it allows 400. They are now logged only once a checkpoint has a summary.

## Tombstones

The study proposed a list of their keys, or dropping them in compactions. A list takes memory for each delete and is lost in a crash. A compaction would have to know the horizon, and that the floor has been noted.

Tombstones expire minutes after they are written, so they lie in the memtable or the newest runs, and the digests already count them by epoch. The pass now reads those runs, stops when none that has expired is left, and otherwise goes four times further back.
It reads a large run only after a compaction has put young tombstones into it, and that has just read the run itself.

## The other passes

| Pass | When | |
|---|---|---|
| Filling the cache; the survey | Once a start, in the background | They are now one pass. |
| The sweep | Every 5 to 10 minutes | It read 256 objects of each bucket before it skipped the rest, and now mostly reads one. |
| The reverse index of garbage collection and scrub | For each 131,072 entries moved or verified | Now for each 64th of the index, if that is more. A scrub of a full disk takes 64 passes, where it took 343. That is arithmetic: neither the gain nor the memory was measured. **These passes remain routine**, and only chunks that name their keys would end them. |
| Settling key by key | After a start, if digests keep differing | Paced already. |
| A rebuild's source, leftovers, hand-overs | After a move or a loss | Unchanged. |
