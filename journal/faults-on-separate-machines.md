# Faults on separate machines

Every other test shares one kernel and one clock. These runs were on virtual machines that could really lose power, be cut
off and be destroyed, with a three-member etcd on three more. [scaling-out.md](scaling-out.md) describes them. Each cluster
was made with `cairn setup`.

## Six nodes

Twelve disk files each, in three zones, with `cluster.rebuild_after=30s`, in a build with debug assertions. These machines keep
direct writes through a power cut, so a cut by itself would not test flushing. The nodes therefore ran with Cairn's own fault
layer, which drops and tears what was not flushed.

Two client machines sent requests to all six nodes for 215 s: `cairn bench --history` in an open loop (2,500 thumbnails a
second from one, 200 of the archive mix from the other), and `cairn verify --history` from each.

| At | Fault | Requests that failed meanwhile, of the archive client's |
|---|---|---|
| 10 s | One node loses power, for 5 s. | about a sixth: its own share |
| 25 s | Two nodes in different zones lose power, for 6 and 9 s. | about a third |
| 42 s | Two nodes and one member of etcd are cut off from the rest, for 15 s. Clients reach both sides. | about 45%: a third, and keys with two copies there |
| 65 s | One node can hear but not be heard, for 10 s. | a sixth |
| 83 s | All nodes and all of etcd lose power. The nodes are started before etcd. | all, until about 2 s after etcd was started |
| 103 s | One node is paused for 8 s. | none; its own waited |
| 120 s | One machine is destroyed, for good. | a sixth, from here on |
| 152 s | The node that its partitions are being rebuilt on loses power, for 4 s. | a third |
| 166 s | Another node is cut off, for 10 s. | a third |

**All four histories were linearizable** (495,871, 40,028, 65,289 and 64,957 operations), no byte was wrong, and `verify` saw no
violation. `/health/whole` answered 200 within 5 s of the last heal, with no operator. It was run once, and passed. The last
column is from counts of errors in each 3 s; the clients have no load balancer, and go on sending to dead nodes.

## 150 nodes at the peak rate

Fifty client machines offered 257,500 requests a second of 4 KiB objects, each to three nodes of one zone, for 125 s, and
recorded every one. Five also ran `cairn verify` across zones. There were ten zones, and `cluster.rebuild_after=75s`.

| At | Fault |
|---|---|
| 12 s | One machine loses power, for 10 s. |
| 27 s | Another is destroyed. Its rebuild starts 75 s later. |
| 40 s | A third zone's 15 machines are cut off from the other nodes and from etcd, for a minute. |

**The histories are linearizable: 32,243,074 operations**, with no wrong byte, and no violation in `verify`'s 50,000 answers.

| | Clients of untouched nodes (43 of 50) | All clients |
|---|---|---|
| Requests that failed | 32,355 of 27.7 million (0.12%) | 1,528,459 of 32.2 million |
| p99 of the run, get and put | 46 ms and 88 ms | 6 s, from the queues for cut-off nodes |
| Worst second | p99 of 203 ms for gets, at 102 s; 819 ms for puts, at 40 s | 228,278 successes; p99 of 16 s |

The untouched clients' failures nearly all fell within the partition. Then about 0.4% of keys had one copy on the destroyed machine
and one in the cut-off zone, and errors are what is promised for those. Catching up and rebuilding at once, after the heal, kept
most of the last 25 s outside the latency limits.

**One history was at first undecided**, which counts as a failure. A client of cut-off nodes had a hot key with 412 puts, 44 of
unknown outcome, and 15,052 gets, and the search ran out of budget. The run was not repeated. Instead the checker got Gibbons and
Korach's test as a second way (`history/zones.rs`), which a property test holds to the search's verdicts. It passes the same
recording. So does a separate script of that test, which also caught 20 of 20 stale reads planted in it.

**The cluster did not end whole.** 13 of about 1,300 rebuilt partitions were still waiting when we stopped, 140 s after the heal, and
one disk was behind in one partition. The virtual network had failed to restore the links between the cut-off zone and two other
machines, by its own report, and the disk that was behind was in that zone. Chance would put about eight rebuilds across those
links, so that probably explains it; but we did not see them finish. It does show a weakness: **a move whose target cannot reach a source
waits for ever**, although another target would do, because the controller hears from both. The same schedule on 30 nodes, shorter
and at 30% of the rate, ended whole.

### The second run

After [the work on healing](healing-a-large-cluster.md), at the same rate and with the same faults, at 9, 24 and 37 s. There were 25 client machines of six nodes each, and three ran `cairn verify`.
The machine that lost power ran with the fault layer. It was run once.

**The histories are linearizable: 32,681,050 operations**, with no wrong byte, and no violation in `verify`'s 30,000 answers. **The cluster was whole at 115 s**, 18 s after the heal and
still under load, with the destroyed machine's disks rebuilt. This time the network restored every link, so the run does not show stranded moves being given to others; only the simulator does.

| | Clients of untouched nodes (20 of 25) | All clients |
|---|---|---|
| Requests that failed | 21,881 of 25.7 million (0.09%), all during the partition | 1,093,541 of 32.2 million |
| p99 of the run, get and put | 17 ms and 38 ms | 22 s, from the queues for cut-off nodes |
| Worst second | p99 of 62 ms for gets, at 99 s; 230 ms for puts, at 39 s | 227,862 successes; p99 of 36 s |

### A smaller repeat, at 7014699

The same faults on [30 machines](scaling-out.md#a-smaller-repeat-at-7014699), after catching up and admission were changed: at 8, 23 and 36 s, with the same rate for each node (51,500 requests a second from ten clients, for 125 s).
A zone is three machines. The machine that lost power ran with the fault layer, and the cluster was whole within 4 s of its restart. It was run once.

**The histories are linearizable: 6,374,136 operations**, with no wrong byte, and no violation in `verify`'s 26,623 answers. **The cluster was whole at 128 s**, which is 32 s after the heal, and 3 s after the load ended.
The destroyed machine's disks were given up at about 99 s, and had been replaced in every partition by 114 s.

| | Clients of untouched nodes (7 of 10) | All clients |
|---|---|---|
| Requests that failed | 30,534 of 4.5 million (0.68%), all but four during the partition | 391,241 of 6.4 million |
| p99 of the run, get and put | 15 ms and 29 ms | 21 s, from the queues for cut-off nodes |
| Worst second | p99 of 3.7 s for gets and 4.2 s for puts, at 93 s | 43,143 successes; p99 of 31 s |

Among 30 nodes, five times as many keys have one copy on the destroyed machine and one in the cut-off zone: 2.2%. We take the worst second to be requests for those, which waited and then succeeded at the heal, and
are now enough to reach the 99th percentile. Outside the four seconds from 93 s, the worst were 89 ms for gets and 223 ms for puts.

Becoming whole took longer than the 18 s among 150, and this run cannot say whether the new code has a part in that. Each node had five times as much of the rebuild to do. And again the cut-off zone could not reach two other machines after the heal,
in either direction: one for up to 28 s, and the other for 69 s. All other links were back within about a second, so we suspect the virtual network, as in the first run, but have no report from it this time. Unlike then, the cluster became whole while two links were still down.

## 1,000 nodes

See [scaling-out.md](scaling-out.md#1000-nodes).
