# Requests wait for shared rounds, and start none

## The problem

An earlier study cut the power of 24 nodes of 12 disks and held up the start for 15 s. With 1,000 gets a second the cluster then did not serve for 90 s, and did 30 s after
the clients had stopped. Without clients it took 4 s (the study's figures, on 4 cores). In its profile, 178 of 195 samples were in `is_witness`.
Run again here on 0.1.0, it was still down at 90 s, and served 36 s after the clients had stopped.

Callers of `confirm_catalog` queued on a lock, and whoever held it ran the round within what was left of its own 5 s. Once the queue was 5 s long, each caller got the lock with
milliseconds left, asked every node, and gave up. Each question then polled a walk over the partitions of its node, a hundred times.

## The decision

`SingleFlight` runs a piece of work in a task of its own. A caller gets the outcome of a run that began after it asked, so nothing is cached and no lease is needed. A token bucket with a burst of 8 spaces the runs.
The period grows with the cluster, so that what a node sends and answers does not. Reading every request's path found five more costs of the kind.

Calls from one node of 24, counted by the scenes in `waiting_requests.rs`, with a request each millisecond:

| Requests | Before | The scene's bound | How |
|---|--:|--:|---|
| 3,000 that wait for a cold start | 69,000 | 115 | One round for each timeout |
| The same, while no disk has its vote: walks over a node's partitions, on all nodes | 1,210,520 | 24 | Once for each map; a question is woken by a new map or disk |
| 1,000 for a missing bucket, each with a ListBuckets | 18,101 | 667 | A round each 2 ms × nodes |
| 1,000 whose clients hang up at once | 23,000 | 667 | The same |
| 1,000 for a bucket's settings, without the registry | 23,000 | 23 for each failed read of the registry | The same; these shared nothing |
| 1,000 of `/health/whole` that share nothing | 23,004 | 667 | The same. The daemon did share these behind a lock, with no bound on the rate |
| 1,000 unknown access keys: reads of the registry | 792 | 222 | A read each 0.2 ms × nodes |
| 20 listings that cannot succeed: nodes asked | nearly all | 3 | The partition that failed the last pass is asked first |
| One upload through a node of 60 that is cut off: clocks asked | 59 | 32 | A sample of the peers, which are listed once for each map |

The study's script, with seconds until gets succeed. It ran on 4 cores of a busy machine, with a build that has debug assertions, once each:

| What holds up the start | No clients | 500 gets/s | 1,000 gets/s |
|---|--:|--:|--:|
| etcd starts late | 6.6 | 10.0 | 11.1 |
| A disk is away, until `trust-registry` | 5.4 | 8.1 | 7.9 |
| Two racks start late | 6.2 | 8.3 | 10.6 |

That is within the script's 5 s, but not by much. A second run, with the rates in the order 1,000, 0, 1,000, 0, gave 11.9, 8.5, 9.9 and 9.1 s. The profile is now mostly the
map's own changes (`PartitionTable::read`, `members`, `grade`), with or without clients. Serving 1,000 gets a second takes 1.5 of the 4 cores, and begins before the last partition has its votes.

## What else was considered

None of these was built.

| Option | Why not |
|---|---|
| Remember for a second that a bucket is missing | A bucket that was created through another node would be denied. |
| Refuse all requests until the node is ready | It mends the cold start alone, and not a missing bucket. |
| Let the next round always wait for the last | One that hangs on a lost message would hold up later requests for 5 s, though its own callers have left. |
| End a round when its callers have left | Clients that are less patient than a round is long could keep a node from ever confirming its catalog. So it goes on, and the next may begin beside it. |

## What it costs, and what is left

- Beyond 8 in a row, a node's answers for a missing bucket, ListBuckets and `/health/whole` wait up to 0.3 s at 150 nodes and 2 s at 1,000. A refusal of access and HeadBucket wait a tenth of that.
- A single request for a missing bucket still causes a whole round. Without a lease, only a majority can deny a bucket.
- A listing that is served still asks every disk, unless its prefix names a group, and so does DeleteBucket. That needs an index of names.
- A read with its third member away still has each of the two others read the registry. Those share one read at a time, which is not paced, as that would slow every get in an outage.
