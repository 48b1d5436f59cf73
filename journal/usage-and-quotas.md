# Usage and quotas

## The problem

An operator could see what a bucket holds only by listing it, and any key that may write could fill the cluster. An earlier study proposed counting in the digests' observer, and a flag in the map.

## What was chosen

Only the chosen design was built. The figures for the others are arithmetic.

| Question | Chosen | Not chosen |
|---|---|---|
| Where to count | Beside the digests, for each partition and bucket. The counts are saved with them, so the store's `Appearance` gains the size and the extension, which tells a marker. | A scan: hours late. Counting in coordinators: they do not know what a put replaces, or whether a failed one took effect. One count for each disk, divided by three: wrong during every move and outage. |
| Who counts a partition | The node that asks names one member, which answers only if its own map, read afterwards, still has it up to date. Otherwise another is asked. | Each disk deciding for itself: two maps of different ages count a partition twice or never. |
| How counts travel | On request, through groups of √n nodes. With 1,000 nodes, 10,000 buckets and 8 bytes each, the asker gets 2.6 MB. | Directly: 80 MB. In the nodes' reports: that much into etcd each second. |
| What the map holds | The bytes at which the quota was found to be reached. So raising it far enough acts at once, and raising it too little lets nothing in. One delta for each crossing. | A flag: it must be cleared at each change of the quota, or stay until the next count. Every count: an epoch every 2 s. |
| A count that lacks partitions | It may start a refusal, and never ends one. | Scaling it up: wrong for grouped buckets. |
| Metrics | On the controller, for at most 200 buckets: 604 series. | On every node for every bucket: 20 million at the size above. |
| The error | `403 QuotaExceeded`, before the body is read. | 507, which says that disks are full. |

The study's design stored nothing, as every opening then read the whole index. That is no longer so.

## What it costs

- A disk keeps one entry for each bucket in each partition: about 50 bytes of memory, and 8 in each summary. With 100 partitions and 10,000 buckets in all of them, that is 50 MB and 8 MB. As before, a summary is kept only if the index is 16 times as large.
- A `Replaced` record grows by 2 to 7 bytes, or by more under Object Lock. That can shift the simulator's seeds, though a cluster with no quota sends no new message.
- The node's process, outside the cluster crate, counts all buckets for the metrics every 10 s, or 40 s with 1,000 nodes.
- After a split, partitions are uncounted until their disks have read their indexes again, as they must for the digests.
- A refused request looks at the latest map first, as every denial does.

## Measured

One run on four processes with 256 partitions, in the dev profile, on a machine with a load of 200 on 32 cores.

| What | Time |
|---|---|
| `GET /v1/usage`, one empty bucket, 21 calls | median 2.9 ms, worst 8 ms |
| The same, 300 buckets and 6,000 objects; the totals were exact | median 4.4 ms, worst 45 ms |
| From the put that reaches a quota to the first refusal | 0.3, 2.0 and 2.0 s |
| From the delete to the first put that is taken | 2.0 s, three times |

The scene counts all the while through crashes, a drain and a split. On 24 seeds, 3,139 counts had every partition and were exact, and 279 said that they lacked some. The random runs set no quota.

Nothing was run with more than five nodes.
