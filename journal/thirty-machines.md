# Thirty machines, through a rack's loss and a rolling restart

**The target is missed: on these machines 30 servers did not keep the latency limits, even with no fault and at a seventeenth of the rate.** Under load, the hosts withheld most of some machine's processors in nearly every run. So 150 were not borrowed, and 256,000 operations a second are still not shown on the present design.
No answer was wrong, and every run with a fault has a linearizable record. Ten servers went through all three faults at the full rate with no failed request. Thirty did not, even [at half of it](#the-fifth-fleet), and no rolling restart of thirty has ended within its load.

## The question

It was written here before each fleet was borrowed. On one machine, [150 nodes lose a rack with no failed request](150-nodes-with-lanes.md), but at a hundredth of the peak rate.
At the peak a node takes over a core, so 30 nodes and their clients do not fit on 32. Nor does one machine have a network whose packets go unanswered.

**Do 30 servers in ten racks keep the latency limits at 1,707 operations a second each, through a rack's loss, its rebuild and a rolling restart, with a linearizable record?**

The last try, in commit 7bd63bcb, answered nothing: the limits were missed before any fault, and the clients' machines were not watched. So ten servers came first, with no fault; then thirty; and 150 only if those held.

## Method

`tools/many_machines.py` ran four fleets of virtual machines, for 112 core-hours. The builds were optimized at link time, without a profile. **Every row is one run**, and processors differ between machines by up to a factor of two.

A node had twelve files on one virtual disk, with real flushes: no hard disk, and no model of one. Traffic went through tunnels that use the machines' own cores, so objects were 4 KiB. The load was open, by Zipf's law, with no listings but those of one `cairn verify`.
It went through `deploy/haproxy.cfg` on each client unless a row says "direct". Before the faults, 2,000 objects of 32 to 512 KiB were stored for each node. The rack that was cut off took a follower of etcd with it among thirty, and a member whose role was not noted among ten. No request was sent to that rack, so the others had a ninth more.

Each machine recorded what does not depend on Cairn: the time stolen from it, how late a sleep of 5 ms ended, how long a flush took, and later the time to connect to another's kernel.
*Stolen* below is the mean number of cores that the worst machine lost.

## With no fault

| Fleet | A second a server | | p99 of gets and puts, ms | Stolen | Failed |
|---|--:|---|--:|--:|--:|
| 10 servers of 4 cores, 4390e18b | 800 | Direct | 161/234 | 2.6 | 0 |
| | 1,707 | Direct | 254/332 | 2.0 | 0 |
| | 1,707 | | **29/45** | 1.1 | 0 |
| | 1,707 | Direct | **39/65** | 0.9 | 0 |
| 10 of 8 cores, 4390e18b | 1,707 | | 64/120 | 5.0 | 0 |
| | 1,707 | `threads = 2` | 57/118 | 5.0 | 0 |
| | 1,707 | That, and disks in memory | **48/74** | 4.2 | 0 |
| 30 of 4 cores, 8 clients, 4390e18b | 1,707 | | 4,358/5,472 | 2.3 | 48,072 |
| | 1,707 | | 2,851/2,933 | 2.1 | 0 |
| | 850 | | 268/301 | 2.8 | 0 |
| | 1,280 | | 33,554/34,079 | 2.6 | 23,547 |
| | 1,707 | One client did not start | 293 to 553 for gets, by client | 2.2 | 94 |
| 30 of 4 cores, 12 clients, 314050e7 | 1,707 | | 112/140 | 1.9 | 0 |
| | 1,707 | Disks in memory | 122/161 | 2.1 | 0 |

**The stolen time decides, and not the rate.** The same ten held the limits at 1,707 two minutes after they had missed them at 800. A server needs 2.3 to 2.7 cores at the full rate, of which the node takes 1.3 and the tunnel and kernel the rest. A starved one got about 1.3, and its kernel's round trips took 15 to 70 ms, against 2 to 5.

**The clients mattered, as was suspected last time.** In the third fleet, the seconds of latency were of one or two starved clients, and the two large counts of failures were of one that ran out of ports. In its first two rows the other clients saw 146 to 231 ms for gets.
In the last fleet's first row no server lost over 0.7 of a core, and the ten clients that were not starved saw 55 to 62 and 83 to 90 ms. That is the nearest that thirty came, and **it misses the limit for gets too**. A round trip then took over 4 ms, and the median get 20.

## Faults

| p99 of gets and puts in ms, and failed requests | 10 servers at 1,707 | 30 at 400 | 30 at 1,707 |
|---|--:|--:|--:|
| Build | 4390e18b | 4390e18b | 314050e7 |
| Before | 50/105, 0 | 88/129, 0 | 99/150, 7 |
| The first 5 s without the rack | 150/471, 0 | 76/167, 0 | 389/457, 815 |
| It stays away | 96/229, 0 | 42/94, 0 | 481/203, 2,910 |
| The first 15 s after it is given up | 338/1,655, 0 | 60/124, 0 | 1,090/1,524, 3,660 |
| Then, until it returns | 71 to 102/132 to 179, 0 | 29 to 63/50 to 83, 0 | 1,155 to 1,630/995 to 1,180, 12,105 |
| Its return | 60 to 144/85 to 173, 0 | 49/84, 0 | 178/244, 159 |
| Whole after it was given up | 40 s | 20 s | Not in the 96 s left |
| The slowest request | 5.9 s | 2.2 s | 11.8 s |
| Stolen | 1.3 to 2.4 | 0.9 to 2.0 | 1.9 to 2.6 |
| Operations in the linearizable record | 2.5 million | 1.6 million | 7.4 million |
| **A rolling restart** by the runbook | All ten racks in 98 s | Two racks in the load's 125 s | None was allowed |
| | 21 to 71/38 to 152, 0 | 54 to 59/109 to 112, 0 | 134/233, 40 |
| Operations in its linearizable record | 2.0 million | 1.6 million | 8.4 million |

**Thirty failed 0.27% of their requests at the full rate**, nearly all with `503 ServiceUnavailable`. One of the servers that stayed got 1.3 cores on average, and in the two runs its peers logged 113 times that they could not reach it. By arithmetic 2.2% of keys had one copy there and one in the lost rack.
That would explain the failures, but they were not traced to keys. The 40, with no rack away, came while a second server was starved too.

**One starved server holds up planned work.** At 400 a second, `safe-to-stop` took 25 s for one rack and 62 s for the next. At 1,707 it had refused the first rack for 73 s when a fault of the script spoilt the rest: it took the starved server's failed readiness for a restart, and put a second rack into maintenance. What it said was not kept.
A run with detailed logs and a quicker build, at a seventh of the full rate, shows a likely reason. Each disk of such a server was marked as behind about every second, often in the middle of the round that was to clear it, and its rounds backed off to one in 2 s. [Each mark gets 4 s to go](whole-under-load.md).
That was left as it is. Such a server lacks recent writes most of the time, and to stop a rack then would make it the second copy of some.

## Wrong guesses

- **That eight cores would leave room.** One such server got 1.3 of them for minutes on end, and with eight threads a node took 1.8 cores where it had taken 1.3.
- **That quiet machines could be picked.** Each fleet of thirty was the quietest 41 or 45 of about 55, by 20 s of a small program. The servers lost at most 0.08 of a core then, and some lost over 2 within minutes.
- **That the long puts after a rack is given up would show on one machine.** Ten nodes there, at 1,000 requests a second, had 39/64 ms, and no commit waited 250 ms. So it is open how much of the 1,655 ms was the starved server's.
- Two more runs were lost to the script: clients that missed their start, and clients that did not wait for every node.

## The fifth fleet

This question was written before it was borrowed. **Do 30 servers in ten racks get through a rack's loss, its rebuild and a rolling restart with no failed request and a linearizable record? And at what rate do they keep the limits?**
One machine cannot say: thirty loaded nodes and their clients do not fit on it, and its network loses no packets. Ten servers have passed, but there a rack is one node.

The fleet is 30 servers and 8 clients of four cores, and three members of etcd of two, for at most 20 minutes. Four rates are tried with no fault, and the faults come at the highest that holds. Stolen time is recorded, and so is each refusal of `safe-to-stop`.

### The answer is no, and at no rate

It ran commit e6795fff for 18 minutes and 46 core-hours, by the method above, with fewer objects under load: 300 to 1,000 for each server. Its machines were not picked. Each row is one run.

| No fault, 20 s: a second a server | p99 of gets and puts, ms | Failed | Stolen | Machines of 41 that lost over a core |
|--:|--:|--:|--:|--:|
| 100 | 62/108 | 0 | 2.3 | 6 |
| 200 | 58/119 | 0 | 2.5 | 8 |
| 400 | 123/252 | 0 | 2.1 | 16 |
| 850 | 95/200 | 0 | 2.2 | 8 |
| 1,707 | 436/545 | 0 | 1.9 | 12 |

At 100 a node used a quarter of a core, and its host still withheld over two. Since no rate held, the faults came at half the peak, whose tails were no worse than a quarter's.

| A rack and a follower of etcd are cut off, at 850 | Seconds | p99, ms | Failed | Stolen |
|---|--:|--:|--:|--:|
| Before | 14 | 72/136 | 0 | 2.1 |
| The loss | 6 | 99/190 | 0 | 1.9 |
| It stays away | 15 | 65/124 | 0 | 1.3 |
| It is given up | 15 | 52/88 | 0 | 0.8 |
| Then, until it returns | 54 | 86/158 | **1** | 2.4 |
| Its return | 26 | 85/147 | 0 | 2.6 |

One put of 3.3 million requests got a 503, in a second in which three servers each lost over two cores. The slowest request took 3.5 s, and the records are linearizable.
**The best row is the rebuild's first**, when least was stolen, so the 1,655 ms among ten did not recur. In the six seconds in which no machine lost 1.2 cores, the tails were 40/63 ms.
The cluster was **not seen whole** from before the loss until 26 s after the return. A starved server's marks are enough for that, so the run does not say when the rebuild ended.

| A rolling restart | At 850 | Then at 400 |
|---|--:|--:|
| Racks of ten that were back when the load ended | **7**, in 170 s | **3**, in 230 s |
| p99, ms | 102/181 | 101/184 |
| Failed, of millions of requests | **4** of 4.6, all before it began | 0 of 2.9 |
| The slowest request | 4.9 s | 2.0 s |
| Refusals of `safe-to-stop` | 5 | 17 |
| The longest wait for it | 35 s | 145 s |
| The records | Linearizable | Linearizable |

**Now the refusals are known.** Each said that some disks had yet to catch up, and each disk that was shown belonged to one of four servers, which were also the four most starved of the second run.
With none behind, a rack took 9 to 16 s. So the refusal is true, and was left: to stop a rack then would leave recent writes with one copy. The map changed about 50 times a second in the second run, nearly never for a move.
The four failures were 503s of puts and deletes, while three or more machines each lost about two cores. They were not traced to keys.

**A wrong guess:** that half the rate would let the restart finish. More was stolen in that run, and it got less far. It also began while the returned rack was still taking its partitions back. A first try at 200 was lost, because the clients had not stored their objects in time.
The script now has one server of each rack act as the operator, and keeps each refusal. Before, each server asked for itself, and guessed its turn from the others' readiness.

## What would answer it

Machines with cores of their own, and a network that does not run on them. On these, the largest part that Cairn controls is its share of 50,000 packets a second for each server, the tunnel's own included.
And a node that is slow but not dead is still asked for its share of answers, and marked again and again: to shun it for longer was not tried.
