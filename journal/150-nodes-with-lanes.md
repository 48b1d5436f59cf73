# 150 nodes lose a rack, before and after lanes and marks of nodes

At a88c6306, none of 818,000 requests failed in three runs, and the slowest took 729 ms. At 13063706, 728 to 902 failed in each run, and the slowest took 47 s. An idle node among 1,000 takes 3.13 ms of processor a second, which **misses** the target of 3.

## Method

    tools/lose_a_rack.py CAIRN --nodes 150 --disks 12 --racks 10 --rate 3000 --bucket-options='--grouping-depth 1' --memory-gib 60 --idle 2

The two commits took turns, three runs each, on an otherwise idle virtual machine with 32 cores (AMD EPYC) and 128 GiB. The nodes shared 24 of the cores. Disks were files in memory, and all traffic was on loopback. Of the requests, 2% list a folder.
A rack of 15 nodes and a follower of etcd go silent. After 20 s the rack is given up, and once the cluster is whole it returns.

Both ran under the tool of a88c6306, each with its own `cairn bench`. The old commit ran without `--bucket-options`, so the figures compare lanes and all other changes together. It does not count its calls, so TCP packets stand in.
A wrapper sampled `/proc/stat` each second, and stopped a run that was out of time. That cut two old runs short while the rack returned: their figures are marked + and are lower bounds.

## Results

Each cell has the three runs in order. Memory is the peak of the nodes' mean, and that of etcd's largest member at the event's end.

| Event | | Seconds | Failed requests | Slowest, ms | Calls, thousands | Packets, millions |
|---|---|---|---|---|---|---|
| Steady load | before | 10 | 0, 0, 0 | 120, 105, 126 | | 1.1, 1.2, 1.1 |
| | after | 10 | 0, 0, 0 | 100, 113, 111 | 194, 192, 193 | 0.8, 0.8, 0.8 |
| The rack is lost | before | 10 | 0, 0, 1 | 2,394, 3,981, 4,977 | | 1.5, 1.8, 1.9 |
| | after | 10 | 0, 0, 0 | 705, 541, 729 | 200, 198, 201 | 0.8, 0.8, 0.8 |
| It stays away | before | 10 | 0, 0, 0 | 256, 268, 295 | | 1.2, 1.2, 1.2 |
| | after | 10 | 0, 0, 0 | 106, 96, 136 | 185, 183, 188 | 0.8, 0.8, 0.8 |
| Given up, until whole | before | 58, 33, 39 | 799, 651, 567 | 46,910, 37,372, 33,583 | | 8.9, 5.9, 6.8 |
| | after | 27, 27, 26 | 0, 0, 0 | 231, 210, 177 | 776, 774, 770 | 3.2, 3.2, 3.2 |
| It returns, until settled | before | 39+, 92+, 76 | 93+, 251+, 160 | 17,403+, 38,429+, 24,794 | | 6.0+, 14.9+, 12.8 |
| | after | 31, 27, 32 | 0, 0, 0 | 212, 207, 248 | 904, 771, 931 | 3.5, 3.0, 3.6 |

| Event | | Sent by etcd, MB | A node, MiB | etcd, MiB | The nodes' cores, % busy |
|---|---|---|---|---|---|
| Steady load | before | 1.5, 1.5, 1.5 | 50, 46, 44 | 86, 85, 87 | 48, 50, 48 |
| | after | 1.5, 1.6, 1.5 | 54, 54, 54 | 87, 82, 79 | 36, 34, 36 |
| The rack is lost | before | 35, 48, 45 | 53, 49, 48 | 100, 107, 105 | 86, 89, 91 |
| | after | 2.5, 2.4, 2.2 | 56, 56, 56 | 96, 92, 91 | 36, 35, 38 |
| It stays away | before | 16, 18, 17 | 55, 50, 48 | 112, 114, 112 | 74, 73, 69 |
| | after | 1.4, 1.4, 1.4 | 56, 56, 56 | 96, 95, 94 | 33, 32, 35 |
| Given up, until whole | before | 383, 346, 384 | 147, 131, 128 | 171, 151, 147 | 86, 97, 98 |
| | after | 91, 91, 92 | 74, 75, 75 | 105, 100, 107 | 65, 61, 64 |
| It returns, until settled | before | 813+, 1,319+, 1,152 | 180+, 169+, 166 | 202+, 278+, 281 | 98, 97, 96 |
| | after | 101, 90, 106 | 84, 82, 84 | 119, 119, 120 | 64, 61, 64 |

The old failures were 503s and failed listings. No run had a wrong answer. From the give-up on, 7, 7 and 6 ten-second slices of the old runs' load did not run: `cairn bench` started too late, or found its file of objects empty. They are not counted above, so the old commit had less load than the new.

**The processors were the limit before**, through the loss, the rebuild and the return. With a machine for each node, the old commit might fail less; the packets and etcd's bytes say more than its latencies.
**They were mostly not the limit after.** The busiest second of the loss was at 51%, so full cores do not explain its slowest requests. That of the rebuild was at 86%, and only the return reached 97 to 99%.

**It costs** a node 4 to 10 MiB more under steady load.

## 12 and 48 nodes

One run each of 13063706 and 4390e18b, at 20 requests a second for each node, with `--objects 3000`, in four and ten racks. The machine had a load of 55 to 140 on its 32 cores, so trust the counts. **No request failed in any of them.** Each cell is before, and after.

| Event | Nodes | Seconds | Slowest, ms | Calls after, thousands | Packets, thousands | Deltas | Sent by etcd, MB | A node, MiB | etcd, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Steady load | 12 | 10 | 129, 62 | 11 | 57, 45 | 0, 0 | 0.1, 0.1 | 33, 42 | 46, 47 |
| | 48 | 10 | 78, 191 | 61 | 291, 257 | 0, 0 | 0.5, 0.5 | 33, 41 | 62, 64 |
| The rack is lost | 12 | 10 | 1,950, 565 | 12 | 73, 45 | 338, 16 | 1.1, 0.1 | 34, 42 | 47, 47 |
| | 48 | 10 | 2,296, 694 | 61 | 389, 252 | 585, 20 | 10.8, 0.6 | 35, 42 | 69, 64 |
| It stays away | 12 | 10 | 95, 110 | 10 | 44, 41 | 0, 0 | 0.1, 0.1 | 34, 42 | 50, 47 |
| | 48 | 10 | 520, 145 | 58 | 252, 241 | 47, 0 | 0.9, 0.5 | 36, 43 | 70, 64 |
| Given up, until whole | 12 | 2, **36** | 331, 49 | 83 | 108, 240 | 104, 230 | 3.4, 2.2 | 59, 51 | 51, 48 |
| | 48 | 10, **26** | 1,732, 323 | 265 | 687, 1,022 | 333, 617 | 41, 18 | 87, 55 | 84, 69 |
| It returns, until settled | 12 | 8, 8 | 206, 59 | 38 | 226, 78 | 392, 80 | 9.8, 1.3 | 84, 60 | 61, 54 |
| | 48 | 16, 11 | 340, 147 | 126 | 930, 417 | 531, 331 | 99, 10 | 100, 61 | 102, 81 |

**[Waves](what-a-change-of-the-map-costs.md) cost** a nearly empty cluster half a minute more with two copies, and the load of that time is in the counts.

## 1,000 nodes

One run of a88c6306, with `--nodes 1000 --disks 1 --racks 10 --rate 0 --idle 70`. The first start took 18 s until whole and ready, with the nodes' cores 90% busy: 187,000 calls, and 674 MB from etcd.
Over 70 idle seconds a node made 4.3 calls a second, and took 3.13 ms of processor a second and 22 MiB. etcd sent 43 MB, and its largest member took 373 MiB.

**Two later tries to send them requests failed before the first one,** so there is no new idle figure either. Other programs kept all 32 cores busy, with a load of about 110.

| Build | Changed | What happened |
|---|---|---|
| A little before e6795fff, not optimized at link time | | No partition was placed in 150 s. The nodes got about ten cores and etcd two. Its leader changed, and its answers came too late. |
| e6795fff | The nodes at nice 10, so that etcd comes first; elections after 5 s | After 50 s the nodes took 23.3 GiB, over the try's cap of 22, and were not whole. They had logged 1.5 million failed attempts to reach each other, against 31,000 in the first try. |

Making the nodes give way was a wrong guess, and was taken out again: it seems to have moved the starvation from etcd to their handshakes. Whether such a storm of connections would end by itself is not known.

**Not shown:** requests among 1,000 nodes, a rolling restart, the loss of etcd's leader, real disks, and [a real network at the peak rate](thirty-machines.md). The rebuild moved only 10,000 objects of 4 KiB and the folders, so its time says nothing of full disks.
