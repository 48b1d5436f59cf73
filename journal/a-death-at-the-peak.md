# A node's death at the peak

**The problem.** Full hard disks held their rates in a steady state, but [not through a death](where-the-time-goes.md#with-the-cache-and-after-the-first-tuning): at 190 with the log on flash, thousands of puts were shed, and no rebuild ended.
The figures here are **simulated** single runs, and those of real processes are in [that entry](where-the-time-goes.md#through-a-death-among-twelve). Pairs are the p99 of first byte/put in ms.

    hard-disks --workload archive --flash-log 10 --nodes 12 --disks 1 --disk-gib 4 --full 72 --age-turnovers 2.5 \
        --rebuild-after-seconds 30 --kill-in 2 --phase 190x20 --phase 190x30 --phase 190x30 ...

## The limit

Among N nodes, each survivor gains 1/(N-1) of load and of data. That is 14% among eight, 9% among twelve, and 0.7% among Lanternfold's 150. Twelve disks of 4 GiB are the most of which one machine holds two clusters.

Each survivor then reads and writes 250 MB, in 1,100 objects. A source is asked for one object in eleven, so nearly each costs a seek: 7.5 s in all, and 2 s more to write them.
At 190 clients and their garbage collection take 790 to 850 ms of a second, which leaves **45 to 65 s** for a rebuild that took every idle moment.
Lanternfold's survivors would each copy 91 GB, which is five to seven hours at that rate.

Behind a CDN nothing is left. At 70 among eleven, gets take 590 ms, emptying flash and garbage collection 290, and checkpoints 35.

## What was wrong

- **Copies and scrub never yielded for long.** A starving class got a run every half second, and a rebuild's queue is always starving. Behind a CDN they kept 100 ms a second while the flash was full.
- **The pace took every flash area for a gigabyte.** With 40 MiB it allowed 36 MB/s until the area was half full, and then 1 MiB/s, which is a tenth of such a disk's puts.
- **A long copy paid before it began,** and then came at full speed. One video is most of a small disk's free extents.
- **A dead node of one disk took seventeen marks, one after another.** Each starts all of the disk's writes over, and the next is proposed only when one of them has been flushed again. Without flash that is 55 ms each.

## What each change gains

| | Before | After |
|---|---|---|
| Marking the node whole after three marks, at 142: waits for a mark, restarts, and puts' p99 in the first two seconds | 17, 417, 884 and 964 | 5, 73, 339 and 80 |
| The elevator and the pace together, behind a CDN: puts shed in the rebuild's first minute | 4,829 | 686 |
| The same at 190, where "before" was aged less: puts shed; the worst 30 s | 45; 38/71 | 0; 37/4 |
| Reading copies from the flash cache, at 170 with even popularity: puts shed; MB copied in a minute | 14; 2,278 | 0; 2,440 |

These rows are forked from one cluster, at 220 with the cache. None shed a put. The high watermark is at about 44 extents.

| Left out | Rebuilt in, s | Fewest free extents of any disk | Spills a disk | p99 of large puts, ms |
|---|--:|--:|--:|--:|
| Nothing | 77 | 19 | 0.3 | 397 |
| Reading from the cache | 84 | 21 | 0.1 | 423 |
| The elevator's changes | over 90 | 15 | 0.1 | 558 |
| The changes of pace | 65 | 10 | 0.9 | 873 |
| All three | 63 | 21 | 0.3 | 407 |
| Nothing, and half the pace | over 90 | 21 | 0.3 | 451 |

**So where a disk has time to spare, these changes gain nothing that shows above chance, and make a rebuild a fifth longer.** They pay where it has none. Going from eight nodes to twelve gained more than all of them.
The long copies' shared rate was not measured alone.

The pace was then lowered from a tenth of the slack a second to a sixteenth. At 190 and 70% full, on a seed that had collapsed, the first shed 590 requests, and the second none and ended in 83 s. At 74% neither shed any, and the second was slower.

## What did not help

- **Letting copies yield to all other runs always,** and hurrying flash from a backlog of 28%. Emptying flash then took the turns of the platter's garbage collection, and a disk fell to 4 free extents, against 19.
- **Scrub in reads of 2 or 1 MiB on a busy disk** took 1 to 2 ms off gets behind a CDN, which still missed.
- **Two reads of copies at a time, and not four,** changed nothing.
- **Not built: having all of a source's pulls sweep it in step.** Among twelve that would save most seeks. Among 1,800 disks the objects lie 5 MB apart even so, and it would only have flattered the test.

## What is left

**A small disk can still collapse.** At 74% full, one seed of two shed 364 requests at 190 and failed 87. Disks ran out of free extents, bodies went to the log, that spilled, and its commits took the time that was to make room.
A disk of 4 GiB keeps about 100 MB free, which is less than one video. One of 16 TB keeps 250 GB. Partitions are also uneven at this size: the other seed's fullest disk ended at 88%, with a mean of 81.
