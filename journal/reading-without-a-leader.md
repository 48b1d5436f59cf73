# Reading without a leader

Measurements are from `cairn dev` with three nodes on a heavily loaded machine, two runs of each variant in turn.

## Any version that passes two tests

The textbook read takes the highest version that it hears of, and writes it back. Here the bytes come from one replica and the
votes from others, a moment apart, so under overwrites the highest version keeps being one whose bytes are not in hand.

Linearizability needs less: a version no lower than all the votes of *some* quorum, and durable or superseded on a quorum. So a get
keeps the bytes that it has whenever they qualify, and when two disagree it asks the third before it copies anything. This was chosen by
reasoning. In 8 s of `thumbnails` with Zipf keys, 108,826 gets caused 38 write-back copies.

The code is one loop that asks "what is still missing?" after every answer, failure or delay. Hedging, failover, skipping damage and
write-back fell out of it with no paths of their own, and a listing applies the same two tests to each key.

## Hedging and shunning, with no heartbeats

One of three nodes paused for 4 s, `thumbnails` at 2,000 requests a second through the other two. The p99 of the worst second, in ms:

| | Gets | Puts |
|---|---|---|
| Wait until the transport gives the peer up (2 s) | 2,294, 2,089 | 2,343, 2,163 |
| Hedge (shipped) | 12, 19 | 207, 216 |

No request failed either way. The puts' 200 ms is the one wait before the paused disks are on record as behind.

The delay before a hedge comes from the *other* members' latencies. A disk's own would make the slowest disk the one waited for longest.

On the `hdd` profile with no fault, about one get in twenty was hedged (212 and 198 hedges, votes of puts included, for some 5,400 gets).
That is disk time lost, and the estimator, which mixes cache hits with seeks, is the place to look.

## One replica for each key's bytes

With three nodes every node holds a replica of everything, and reading the local one would save a hop. We always ask the same member, so
that three caches hold three times as much. On the `hdd` profile with 8 MiB of cache a node, against choosing at random, the same load cost
1,747 and 1,849 disk reads instead of 2,335 and 2,291.

## Two leaks found by rereading

An open does not know the object's size, so its answer comes in the lane for small calls. It is cut at 128 KiB there, and the replica keeps
the rest of the window for the next call. But the loser of a hedge was simply dropped, so its replica kept that megabyte, and a lease, for a
minute. Losers are now awaited in the background and released, and the kept bytes count against the node's budget.

## What the simulator found

Its first 3,039 runs gave three histories that were not linearizable. One was a disk rolled back within its last report, which is a stated
limit. In the other two a registry had been restored from a backup and written to, and in the one that we traced, two histories of the map
were in use at once. A replica refused callers from *older* epochs of the partition, and assumed that once its map was as new as the
caller's, the epochs must be equal. In another history they were not: a put chose its version in epoch 40, was superseded by a tombstone of
epoch 53, and was acknowledged. Replicas now demand equality. Preventing the fork itself is the registry's business.

In a profile of one node under `thumbnails`, symbols of the cluster crate took 5% of the samples, the map 1%, and the kernel 46%.
