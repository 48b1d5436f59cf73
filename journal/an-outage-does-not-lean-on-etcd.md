# An outage does not lean on etcd

Times are from dev builds on 32 cores with a load average of 110 to 160, so they are pessimistic.

## The problem

While a node is away, both other replicas confirm each request with the registry. An earlier study put that at 150,000 reads a second for a rack. Another found that a rack which takes a member of etcd stops all clients for 3 s.

## Sharing reads

Requests already shared a read if they came while another was under way. With a quick etcd that is seldom: in a scene of 24 nodes, 1,000 gets in one second made a node read its report 1,002 times.
A node now begins one such read in each period of 0.1 ms for each node of the cluster, after a burst of eight. The scene holds it to that, which is about 430. The bound is 10,000 a second for any cluster and any rate.

A request uses only a read that began after it. When late callers were given the running read's result, `a_get_is_not_confirmed_by_a_read_of_the_registry_that_began_before_it` failed.

| Option | Why, or why not |
|---|---|
| A lease, or a cached answer | A machine that is restored with its memory would bring either back. |
| One period for all sizes | At 5 ms, 1,000 nodes could make 200,000 reads a second, and three nodes would be slowed for nothing. |
| One node reads all reports for the others | Not built. It adds a hop, and a node whose death everybody waits for. It would shorten the wait in very large clusters. |
| **A period that grows with the cluster** | Built. |

**It costs** an affected request up to one period: 15 ms at 150 nodes, and 100 ms at 1,000, which is outside the latency limits. `--never-restored` avoids both.
Below the bound it gains nothing. With 48 nodes, 12 of them away, and 3,000 requests a second, etcd got 2,220 to 2,310 calls a second before and 2,360 to 2,390 after, and took one core. The reads that renew a map have a bound of their own, of 5,000.

## Leaving a silent member

A call waited 3 s for a member. A shorter timeout would cut off large reads and slow flushes. To send each read to all members would triple the load, and would not help the writes that record a disk as behind.
So a call that is 50 ms late has its member probed with `MemberList`, which needs neither disk nor quorum.

A first draft had each late call probe all members. By reading, that would multiply the load on an etcd that is only slow. It also missed that a follower never answers a write which it passed to a dead leader.
Now late calls share one probe, ten a second at most, and are sent again when the Raft term has risen. A swap that was sent twice and lost to another node's delta is now a conflict, and so is tried again. It used to fail as "unavailable".

Nine nodes in three racks had one rack paused for 6 s, with the study's script. This is the longest time in which no request of the kind succeeded, in each trial.

| What went with the rack | Gets, s | Puts, s | Failed requests |
|---|---|---|---|
| Before: no member | 0.42 | 0.54 | 0 |
| Before: a follower | 0.28 | 2.57 | 14 |
| Before: the leader | 0.99, 4.37 | 3.37, 4.85 | 30, 65 |
| Now: no member | 0.57, 0.10, 0.31, 0.25 | 0.73, 0.22, 0.31, 0.24 | 0 |
| Now: a follower | 0.17, 0.18, 0.16, 0.19 | 0.22, 0.30, 0.30, 0.31 | 0 |
| Now: the leader, with etcd's defaults | 1.44, 1.04, 1.23, 1.56 | 1.52, 1.38, 1.47, 1.71 | 0 |
| Now: the leader, with `--election-timeout=150 --heartbeat-interval=15 --pre-vote` | 0.23, 0.27, 0.20, 0.18 | 0.37, 0.47, 0.32, 0.27 | 0 |

No client can shorten an election, as a read without a leader could be stale.

**It costs** a rare error. A change that a member has made, and then not answered for 150 ms while it ignores a probe too, is reported as "unavailable".

## What is left

**Single requests still take one to three seconds** just after a rack goes, whether or not a member of etcd goes too, as they did before. In one logged run of 48 nodes, the slow spell matched 1.6 s of some 60 deltas a second that recorded disks as behind.
Each disk needs 17 such records before all its partitions are covered, and the nodes race for them. Nothing was tried. It still shows: with 12 nodes on a busy machine, the slowest request took 1.8 s, and none failed.

## Counting it

`tools/lose_a_rack.py` ran 48 nodes of 12 disks in ten racks at 2,000 requests a second, with `rebuild_after` at 20 s. A rack and a follower went at second 0. No request failed, and no answer was wrong.

| Seconds | p99 of gets, ms | etcd's calls a second | KB a second out of etcd |
|---|--:|--:|--:|
| -10 to 0 | 16 | 223 | 54 |
| 0 to 10 | 1,139 | 1,580 | 712 |
| 10 to 20 | 42 | 1,332 | 402 |
| 20 to 30, the rebuild | 1,147 | 916 | 2,619 |
| 30 to 40 | 15 | 187 | 47 |
