# Scaling out: 150 machines, and 1,000 nodes

What was measured on separate machines, each bottleneck that showed, and the targets that were missed.

The machines were virtual, of four cores, with a round trip of 1 to 2 ms. Each node had twelve files on one virtual disk, at its
native speed: **only one row here used the `hdd` profile**. Traffic went through tunnels that use the machines' own cores (half a core
of each server under load), processors differed by up to a factor of two, and neighbours stole up to 23% of some. So objects were
**4 KiB**. etcd had three members on machines of their own. The first runs' builds were optimized without link-time optimization, and the second runs' with it. Each figure is from one
short run unless it says otherwise, and every answer was checked.

## Where it stands

| Target | Seen in the second runs | |
|---|---|---|
| 150 nodes serve 180,000 gets and 40,000 puts a second within the limits | Twice of twice: p99 of 16 to 18 ms for gets, and 37 ms for puts | met |
| Throughput per node at 150 is 80% of that at 6 | 43%; 72% on the `hdd` profile | **missed** |
| Faults at that load: a right history, and whole at the end | [Right, and whole 18 s after the heal](faults-on-separate-machines.md#the-second-run) | met |
| 1,000 nodes serve, and survive losing 20 | No wrong answer; whole 45 and 47 s later, under load; slow meanwhile | met |
| They start in under a minute | 11 and 15 s new; after a crash of all, ready in 3 s and whole in 30 | met |
| A change reaches all in under 2 s | Under 0.1 s, six times | met |
| An idle node costs at most twice what it does at 150 | CPU and messages level; resident memory 1.9 times | met, narrowly |

The second runs come first here, and then [a smaller repeat](#a-smaller-repeat-at-7014699) on later code. The rest of the page is the first runs, and [another page](healing-a-large-cluster.md) tells what was changed in between.

## The second runs

### Throughput

One build, on one fleet of 150 machines with 25 for clients. The mix is 180 gets to 40 puts to 36 deletes, by Zipf's law, and nearly all gets came from memory.

| Open loop, 257,500 offered, 15 s | Gets/s | Puts/s | p99 of gets | p99 of puts | Worst second's p99 | Failed |
|---|--:|--:|--:|--:|--:|--:|
| First run | 181,000 | 40,200 | 17.9 ms | 36.6 ms | 26 and 67 ms | 0 |
| Second, just after it | 181,200 | 40,300 | 16.1 ms | 36.9 ms | 25 and 69 ms | 0 |

Those are over all clients. The worst single client saw 103 and 140 ms in the first. A server was 58% busy, and Cairn took 0.7 of a core.

| Closed loop, 8 s, one run each | 6 nodes | 30 | 150 |
|---|--:|--:|--:|
| Operations/s per node, 128 clients a node | 10,340 | 6,640 | 4,430 (43%) |
| Packets that a server sent for each request | 2.3 | 4.5 | 7.3 |
| Packets a second from a server | 24,000 | 31,000 | 32,000 |
| The same load on the `hdd` profile, with 64 clients a node and caches of 1 MiB | 3,680 | not run | 2,660 (72%) |

The first row's 6 and 30 are twelve and two clusters side by side, with the rest of the fleet idle, so that each client machine had only three nodes to load.
The last row's 6 is 25 clusters, on the whole fleet. Both of its runs were within the latency limits.

**The ratio is missed, and is no better than before**, although a node among 150 is half as fast again: a node among 6 gained more. What binds is packets. At every
size the tunnel took 0.55 of a core, and a server sent a like number of packets. Among 150 a request cost 10 before. Three things have gone since: a heartbeat after every
quiet beat, a question about a receipt before a round trip had passed, and hedges by a third of all requests. They were not measured apart. The protocol needs about 6.8 if each message travels alone:
two calls for a get and five for a write, their replies, and the answer to the client. So little is left to gain, and by that count the cost should grow no further with the cluster.
Six nodes are the exception, where a sixth or more of the calls are local and the rest share packets.

Holding frames back would not help: a connection among 150 carries a call every 10 ms. Sending by way of a second node, so that few connections carry everything, would double the bytes and add a
hop, and was not built. On the `hdd` profile the machines were still about 60% busy with objects so small, so disks were not all that bound. To try next: that profile with the `archive` workload, on a real network.

**A later attempt, on one machine, did not move the ratio.** Nodes had one thread and two thirds of a core each, objects were 4 KiB, and each node had 43 clients. Old is 936fd8a. New has
[receipts that travel with other answers](the-time-of-a-write.md) and [a few cuts](many-small-cuts.md). The machine was shared, and runs lasted 2 s.

| Two runs each | Old, 6 nodes | Old, 30 | New, 6 | New, 30 |
|---|--:|--:|--:|--:|
| TCP segments an operation, the client's included | 3.2, 3.1 | 6.1, 5.9 | 3.2, 3.3 | 6.1, 6.0 |
| µs an operation | 109, 117 | 195, 186 | 121, 122 | 185, 196 |
| Operations per node, against 6 nodes | | 44%, 59% | | 61%, 50% |

Over loopback the sender also does the receiving, so packets weigh more than on separate machines, where 30 nodes had 64%. At a light load, 1,000 requests a second for each node, few packets are shared at either size (6.6 and 7.8
segments), and an operation costs about the same: 441 and 471 µs. So 30 nodes cost little more than a lightly loaded 6. They lack the discount that a small cluster gets at its limit, and
I take it that the ratio mostly measures that. I found no message to spare. Having the calling task write a lone call [made it worse](many-small-cuts.md#who-writes-a-call).

With `seal_every` at 10 s instead of ten minutes, 150 nodes on 50 machines served 30,000 requests a second with a get p99 of 10 ms, while the map changed 127 times a second.

### 1,000 nodes

Two runs, half an hour and some builds apart, on 50 machines of 20 nodes. The 150 were on the same machines, and both were measured 15 s after a first start.

| | First | Second |
|---|--:|--:|
| A new cluster is ready | 14.5 s | 11.3 s |
| An idle node, resident: 150 nodes, 1,000 | 35.3, 68.4 MiB | 37.4, 70.6 MiB |
| The same without the program's own pages | 17.5, 50.9 MiB | 19.6, 53.1 MiB |
| Its CPU | 0.17, 0.18% | 0.17, 0.15% |
| Its packets a second | 9.3, 9.5 | 9.1, 9.3 |
| After all are killed: ready, whole | 3.3 s, 29 s | 3.0 s, 30 s |
| After one machine's 20 are killed, under load: whole | 45 s | 47 s |
| Requests that failed, of 360,000 | 11 | 82 |
| p99 of gets before the loss, and in the worst second | 9 ms, 1.2 s | 9 ms, 3.2 s |

The load was 6,000 requests a second to the other nodes, with `cairn verify` beside it. Every history was linearizable, and `verify` saw no violation. The dead were given up after 15 s.

Memory is within twice only as resident size: what a node allocates is nearly three times as much, as it holds the whole map. It had been 95 MiB with mimalloc, which is now asked
every five seconds to return what is free; the map is also encoded into a buffer of the right size. And those figures are for a node with few connections. After a crash of all it has 1,800 for a minute, and about 125 MiB; during the rebuild it had over 200.

The rebuild is slow for clients. Every node takes in some 31,000 moves and saves the whole map, on a fifth of a core, and over 1,000 disks fell behind meanwhile. To try next: save only
what has changed.

## A smaller repeat, at 7014699

After the second runs, receipts came to travel with answers, and catching up, admission and the records of rounds were changed. We could not have 150 machines again, so
that commit was run on 30 of the same kind, with ten for clients, and four cores for each member of etcd. A few seconds on six machines of one core tried the scripts first. No answer was wrong in any run.

Fleets differ, so an old build took turns with it as a control. That was 936fd8a with some unfinished changes to reclamation and the index, and it ran once at each size.

| Closed loop, 128 clients a node, 8 s: operations/s per node | 6 nodes (five clusters) | 30 | 30 against 6 |
|---|--:|--:|--:|
| The second runs | 10,340 | 6,640 | 64% |
| The control | 10,210 | 6,460 | 63% |
| 7014699, twice | 10,250, 9,980 | 6,640, 6,520 | 65% |

**The peak did not move**, and nor did the packets for each request (2.2 and 4.6). Among 30, the p99 of gets at the peak was 45 ms against the control's 39, and that of puts 71 against 67.

| 30 nodes, open loop, 15 s: 36,200 gets and 8,000 puts a second | p99 of gets | p99 of puts | Worst second's p99 | Failed |
|---|--:|--:|--:|--:|
| The control | 12.9 ms | 26.1 ms | 19 and 40 ms | 0 |
| 7014699, first | 8.0 ms | 14.5 ms | **226 and 272 ms** | 0 |
| Second, just after it | 7.9 ms | 14.2 ms | 9 and 18 ms | 0 |

That is Lanternfold's rate for each node. In the first run one client saw a stall of half a second, and a p99 of 93 and 194 ms over the run. The other nine stayed under 12 and 19 ms. We did not find its cause.

The 1,000 nodes had 40 machines this time, so 25 to a machine and a fifth less processor time for each.

| | The second runs | 7014699 |
|---|--:|--:|
| A new cluster is ready | 14.5, 11.3 s | 16.6 s |
| A change reaches all | under 0.1 s | 0.11, 0.09, 0.09 s |
| An idle node, resident: 150 nodes, 1,000 | 37.4, 70.6 MiB | 37.5, 72.2 MiB |
| Its CPU, and its packets a second | 0.17, 0.15%; 9.1, 9.3 | 0.18, 0.19%; 9.3, 9.4 |
| After all are killed: ready, whole | 3.0 s, 30 s | about 3 s, 39 s |
| Killed again, 25 s after it was whole | not run | **14.9 s, 52 s** |
| After 20 on one machine are killed, under load: whole | 45, 47 s | 49 s, just after the load ended |
| Requests that failed, of 360,000 | 11, 82 | 3 |
| p99 of gets before the loss, and in the worst second | 9 ms; 1.2, 3.2 s | 12 to 77 ms, by the second; 1.6 s |

The histories were linearizable, and `verify` saw no violation in 9,162 answers. The load came from two small machines instead of ten.

The first crash was repeated because a mistake in our script spoiled the timing of "ready"; its 3 s is from the nodes' logs. Its 39 s is about what a quarter more nodes on a machine would explain. After the second crash every node
had opened its disk files within a second, and then took up to 14 s to start. We guess that it was applying the records of the first recovery again, as the log is compacted by the number of epochs and not by what they cost. That was not profiled, and the old build was not tried.

## 150 machines, the first time

One client machine for each three nodes. The mix is 180 gets to 40 puts to 36 deletes, by Zipf's law over 750,000 objects.

| Open loop, 257,500 offered | Gets/s | Puts/s | p99 of gets | p99 of puts | Failed |
|---|--:|--:|--:|--:|--:|
| 150 nodes, 15 s | 181,100 | 40,200 | 48.9 ms | 88.6 ms | 0 |
| 149 nodes, 15 s, a later build, about 15 links broken | 181,100 | 40,200 | **56.1 ms** | 97.3 ms | 0 |

In the first, servers were 57 to 80% busy. Cairn took 0.95 of a core, and the rest went to the kernel's side of the virtual disk and
network. The same rate for each node gave a get p99 of 5.5 ms on 6 nodes and 11 ms on 30, in smaller fleets of machines.

| Closed loop, 128 clients a node: operations/s per node | 6 nodes | 30 | 150 |
|---|--:|--:|--:|
| Each size on machines of its own, early builds | 7,170 | 4,920 | 3,160 (44%) |
| One build, and one fleet kept busy: 24 clusters of 6, 4 of 30, 1 of 149 | 6,110 | 4,200 | 2,920 (48%) |

The first guess was that 200 busy machines slow each other. The second row was run to test that, and it explains little. (Its last figure
lacks one of the 50 clients, which started late.) What binds is the cost of a packet. A request makes the same calls at any size, but among 6
nodes many are local, and the rest share writes to five connections. Among 150, nearly each call and reply travels alone. At the peak a
server sent 15 TCP segments for each request at 6 nodes, 23 at 30 and 34 at 150, the tunnel's own included, and a profile at 30 was
nearly all kernel. This should level off once nothing is shared, but was not measured further. Where disks bind, as at Lanternfold, it should
not show; that is reasoning. To try next: no question about a receipt until a round trip has passed, and holding small frames for some
microseconds under load.

## The bottlenecks

**1. Everybody swaps one head.** Each node appended to the registry for itself, so each change was an epoch, with up to 150 losers
who read and tried again. Nodes now [hand their changes to the controller](../crates/map/README.md#when-many-nodes-change-the-map-at-once)
when they keep losing, and `cairn setup` enrols them all in the first map.

| 150 node processes | Before | After |
|---|--:|--:|
| A new cluster is ready | 12 s | 1.5 s, 85 epochs |
| All are ready after a crash of all | 31 s | 1.9 s |
| Whole after that | 40 s, 1,758 epochs in all | within 20 s (first asked then), 271 in all |

"Before" had 6 machines and an etcd of one core a member, and "after" had 50 and eight, so only the epochs compare fairly. An append
with no comparison would also end the race, but each proposal would still be a message to every node; it was not built. Blobs are also read in
64 KiB pieces now, by reasoning alone: 1,000 nodes reading the 3 MB first placement at once would all have outlasted etcd's timeout.

**2. Ports.** The first load on 1,000 nodes, 20 to a machine, brought the cluster down, and it stayed down. `cairn verify` lists, a listing
asks every disk, and so its nodes dialled all others. A socket was bound to the node's address before it connected, which takes a port for
that connection alone. At about 14,000 a machine, 60% of all CPU time was the kernel's search for a free one; handshakes timed out, and were
redialled. With `IP_BIND_ADDRESS_NO_PORT`, a machine held 22,000 connections and the search left the profile. A dead peer is also redialled for
2 s after it was last wanted, and no longer for a minute.

**3. A listing checked its quorums after each page**, from the first disk on: quadratic in 12,000 disks. Lookups in the map then took about 30% of
a machine. It now goes on from where it was. A listing with no grouping depth still costs every disk, and often fails with 503 while the map
keeps changing: about 1% of `verify`'s requests failed under faults, and 2% are listings.

**4. Memory.** Every node holds all 524,288 partitions.

| An idle node, resident | 150 nodes | 1,000 |
|---|--:|--:|
| At first: 104 bytes a partition | 35 MiB | 120 MiB |
| 28 bytes for one at rest | 33 MiB | 95 MiB |
| Without needless copies in placing and saving | not repeated | 73 MiB |

That was with the system's allocator; mimalloc came later, and was not measured. Sharing equal records among partitions would have looked better,
but only until the first seals made them differ.

## A thousand nodes, the first time

Fifty machines of 20 nodes, so a fifth of a core each, with 12,000 sparse files, in ten zones.

| Idle | 150 nodes | 1,000 |
|---|--:|--:|
| A node's CPU | 0.18 to 0.21% of a core | 0.16 to 0.17%; 0.34% in a 4 s sample just after a start |
| Packets a second from a node | 9.5 | 9.1 |
| A member of etcd | 0.2 cores | 0.85 cores, 240 to 390 MB |

A new cluster was ready in 19, 12 and 21 s. After a clean stop, most machines' nodes were ready in 5 s, and the last in 30.

One machine's 20 nodes lost power, and were given up 15 s later.

- Under `cairn verify` alone (500 requests a second offered; `cairn bench` had missed its start), there was no violation in 23,860 answers, and
  the cluster was whole 25 s after the command, having moved about 31,000 seats.
- With 6,000 requests a second of `cairn bench` too (two of five clients missed their start), the 477,746 recorded operations were
  linearizable, and all but 98 failures were requests to the dead nodes. But the machines were overloaded from the start (get p99 461 ms), and
  slow replicas were recorded as behind: 1,664 disks still were when the load ended. **Two minutes later it was not whole.** 354 were still behind, and 3,000 had just been
  marked silent.

**After a crash of all 1,000** (in the middle of 6,600 moves), nearly all were ready within 45 s, but 134 s after the start 10,779 disks were still in
trouble, and we stopped. Each node must shake hands with nearly every other, and the handshakes timed out.

In both cases the profile showed lookups in the map: each epoch wakes two tasks for each disk, which look through its 131 partitions, 15 to 20 times
a second. Since then an idle disk does about half of that, and a comparison of a few partitions uses the connection that the probe made. **Neither was measured.**
A limit of 16 probes at once was in the later runs, showed no gain that we could separate, and was dropped. To try next: wake only the disks that a delta
touches, record a whole disk's round in a few bytes, and limit the dials in flight. A node with cores of its own would have twenty times the time for all this.
