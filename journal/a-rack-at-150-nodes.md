# A rack's loss at 150 nodes, and at 1,000

## What one machine left open

`tools/lose_a_rack.py` ran commit fa590a3d as 150 nodes of 12 disks on 32 shared cores. At 3,000 requests a second, a hundredth of Lanternfold's rate, the nodes took 12 cores.
When a rack and a member of etcd went, 24,607 requests failed in 55 s. The machine was saturated, so that run cannot tell a fault of Cairn's from a lack of cores.

**The question for separate machines:** does a request cost a node among 150 what it costs one among 10 or 30? And at 1,707 requests a second for each node (220,000 gets and puts among 150, and their deletes),
do the latency limits hold through a rolling restart, a rack's loss and its rebuild?

Thirty servers come first, to find what is cheap to find. Only 150 reach the bound on etcd's reads, and have 150 nodes race to change the map, so one short run needs that many.

## Probes kept a slow etcd slow

1,000 nodes of one disk were not whole after seven minutes, when the run was stopped. Of etcd's 4.3 million calls, 3.1 million were probes, and it had had 14 leaders.
A late call has its member probed, and an overloaded etcd makes every call late. So each node sent up to 30 probes a second, and 60 during an election.

A node now probes a member 30 times at that pace, and then every 2 s. A probe that is refused is repeated after half the time that has passed so far.
**It costs** up to 2 s more to leave a member that dies while etcd is already slow, and up to half as long again to notice that an election has ended.

The rig was at fault too. Linux shared the processors out by session, so a member of etcd got as much as one node. It now keeps the nodes off a third of the cores.

**Neither change got 1,000 nodes started.** After six minutes they were still not whole and took 52 GiB, and the rig gave up. The load average was 1,300. etcd's calls were not read that time, so the gain of the new pace is arithmetic and a unit test.
Whether 22 shared cores are too few, or a first start of so many nodes is at fault, is open. [Older builds](scaling-out.md#1000-nodes) started in 15 s on 200 cores.

## 150 nodes on one machine

From here on, the *new build* is commit 995e5b7a, which marks a silent node behind in one change, with the new pace of probes. **Every figure is of one run.**
The nodes had 22 shared cores, and disks in memory. They used threads in place of io_uring, whose workers had brought them to 19,687 threads. A rack of 15 and a follower of etcd were paused at second 0, at 3,000 requests a second, with `rebuild_after` at 30 s.

| Seconds | Failed | p99 of gets and puts, ms | etcd's calls a second | KB a second out of etcd | Nodes' cores |
|---|--:|--:|--:|--:|--:|
| -10 to 0 | 0 | 26/40 | 649 | 153 | 8 |
| 0 to 10 | 0 | 194/236 | 2,515 | 831 | 9 |
| 10 to 20 | 0 | 29/31 | 2,429 | 712 | 10 |
| 20 to 30 | 0 | 189/479 | 2,376 | 2,235 | 10 |
| 30 to 40, the rebuild begins | **479** | 4,915/5,898 | 2,208 | 4,234 | 21 |
| 40 to 50 | 0 | 754/1,163 | 2,393 | 12,028 | 21 |
| 50 to 60 | 0 | 147/202 | 1,486 | 8,991 | 21 |
| 60 to 70, not yet whole | 0 | 243/375 | 1,134 | 4,977 | 17 |

No answer was wrong. The build, the rig and the disks' interface all differ from the first run, so the fall from 24,607 failures cannot be put down to one of them.

**Seals.** With no fault, 1,000 requests a second and `seal_every` at 60 s, etcd sent 140 KB a second before the first seal, and 1,670 to 1,890 in the second and third minutes. Its calls rose from 600 to 900 a second.
By arithmetic, seals at the usual ten minutes draw 160 KB a second. The p99 of gets rose from 6 ms to between 105 and 160, which was not looked into.

## Separate machines

They were virtual. A node's twelve disks were files on one virtual disk, which flushed in 0.2 ms: **no hard disk, and no model of one**. Traffic went through tunnels that use the machines' own cores, with a round trip of 2 ms, so objects were 4 KiB.
Each member of etcd had a machine of eight cores, and each ten servers a client machine. `tools/many_machines.py` ran it all, for 219 core-hours.

**The hosts were overcommitted.** Of a server's six cores, they withheld 0.8 at the median, 2 or more from a tenth of the servers, and 3.3 at worst. The first fleet, of 30 servers, had four cores each. Guessing that those were too few, I gave the second six, and it was slower.

### The cost of a request

At 1,707 requests a second for each node, with no fault, in the second fleet. The small clusters ran side by side for 20 s, and shared etcd.

| Nodes | Build | µs of the node | µs of its machine | p99, ms |
|--:|---|--:|--:|--:|
| 10 | new | 859 | 1,518 | 47/91 |
| 30 | new | 937 | 1,550 | 1,745/1,860 |
| 30 | new, `memory_snapshots = false` | 892 | 1,495 | 287/362 |
| 30 | fa590a3d | 889 | 1,542 | 254/383 |
| 30 | d2576b7 | 874 | 1,522 | 236/373 |
| 150, for 120 s, behind HAProxy | new | 966 to 1,027 | 1,774 to 1,835 | 5 s, rising to 31 |

So a request cost a node among 150 up to a fifth more than one among 10. That is near flat, but time that a host withholds blurs it, and each row had other machines.
d2576b7 missed the limits too, so the fleet explains much of the latency. **The new build's 1.7 s among 30 is not explained**: it may be a slow machine, or the build.

Among 150, the median get took 30 to 41 ms for six clients of 15, and 10 to 25 s for four. Of 29 million requests, 445,029 were never sent for want of a connection, and 7 lost theirs.
The slowest clients did not have the most starved servers, so I suspect their own machines, which were not sampled.

### Faults

**The latency limits were missed in every second, also before any fault.** So these runs cannot say whether they hold on sound machines. A rack and a follower of etcd were cut off, and clients sent only to the other racks.

| p99 of gets and puts, ms | 30 nodes of four cores, fa590a3d | 150 nodes, new build |
|---|--:|--:|
| Requests a second | 51,200 | 205,000: three clients missed their start |
| Before | 60/102 | 1,835/1,933 |
| The first five seconds | 338/676 | 4,227/4,391 |
| Then, until the rebuild | 139/212 | 5,300 to 8,500 |
| The rebuild, until the load ended | 307/782 to 1,032/3,047 | 15,000 to 29,000 |
| Failed | 8,464 of 3.8 million, all in the rebuild; 8,389 were `SlowDown` | 52,783 of 22 million: 34,562 unsent, 16,962 `SlowDown`, 1,259 `ServiceUnavailable` |
| etcd's calls a second | 2,400 to 3,800 | at most 9,100, and 1,350 for ten seconds of `never-restored true` |

The 150 were not whole when the load ended, 95 s after the loss. The 30 were not asked.

**Every recorded history is linearizable**: 4.1 million operations in the first fleet, 5.4 million in the small clusters, and 54.7 million among 150. No byte was wrong, and `cairn verify` saw no violation.

**No rolling restart was measured at that rate.** The 30 restarted in 69 s, with no failure in 8,439 requests of `cairn verify`, but the load had missed its start.
Among 150, `safe-to-stop` refused the first rack for the whole minute that it was given. Slow disks kept being marked behind, and the cluster was never seen whole under load.

## What to try next

- **A few slow nodes make a healthy cluster lean on etcd.** With no node away, 150 made over 7,000 calls a second, against 650 on one machine. By reading, a third replica that is late has its read confirmed there.
- They also keep `safe-to-stop --zone` from passing, and so hold up planned work at the peak.
- Giving up a whole rack at once is the worst moment of its loss, on one machine and among 30. On one machine etcd then sends 12 MB a second, and the nodes' memory doubles.
- Profile the first start of 1,000 nodes on a quiet machine.

## Other checks at scale

- **The three failures of the design.** `CAIRN_SIGKILL_SCALE=5 cargo test --test sigkill` passed at commit dea2fee8: a million writes and 128 kills at 85% full, the same with small extents and 139 kills, and crashes behind 20,000 unflushed writes.
  Both scenes that rebuild a full disk under overwrites, deletes and crashes passed on all their seeds, in a build from just before 995e5b7a.
- **Waiting clients**, with an earlier study's script, on 24 nodes of 12 disks at fa590a3d, with a load average of 100 to 145. It allows clients to delay the recovery by 5 s. **The first form failed**, by 0.6 s, and was not run again.

| Seconds until it serves | No clients | 500 gets a second | 1,000 |
|---|--:|--:|--:|
| etcd starts late | 11.8 | **17.4** | 16.3 |
| A disk is missing | 10.1 | 10.2 | 9.9 |
| Two racks start late | 6.7 | 10.7 | 8.0 |
