# What a change of the map costs

The review of commit 13063706 found work that grew with the whole cluster at each small change. Its figures are below, with its prototypes' gains. What was built was first counted only in tests. Real nodes came later: [through a rack's loss](150-nodes-with-lanes.md), and [with many buckets](#10000-buckets).

| Cost | The review: before, and with its prototype | What was built | Counted in a test |
|---|---|---|---|
| Every disk read its whole catalog at each change of a bucket or key | 10,000 buckets on 12 nodes: 5.1 and 0.2 s of processor a change | A disk compares the map with the one that it last wrote | At most 6 entries among 1,000 buckets, and no read of the disk |
| A rebuild copied each source's table of deleted dates | A rack of 48 nodes: 371 and 1 MB; 170,000 and 19,000 flushes | Dates over 5 s old go into the bound | 16 names of 1,010 |
| Each disk looked at all its partitions at each delta | 13% of one profile | It lets a burst pass | Not counted |
| A node saved its whole map at each change | A returning rack: 979 and 5 saves | The deltas have a file of their own | 2 whole saves in 200 changes |
| A rack's moves all began at once | 512 requests failed among 150 nodes | Waves of a 64th of the partitions, a second apart | 1,000 moves in 4 waves |
| Each move cost a pass over the index, and each page a read of etcd | 16,767 passes by 576 disks | Leftovers wait for each other, and 4,096 keys share a read | One pass for each disk, as 11 nodes become 12 |

## 10,000 buckets

`tools/lose_a_rack.py --nodes 12 --disks 12 --rate 200 --buckets 10000 --after 0`, one run each. The machine's load was about 55 for the new build and 220 for the old, so the processor times are the better guide. No request failed.

| | 13063706 | 4390e18b |
|---|--:|--:|
| p99 of gets, ms: before, and with a revocation a second | 7, 578 | 16, 26 |
| A node's processor time, ms a second: the same | 36, 311 | 55, 69 |
| Making the buckets: a node's processor time, s | 89 | 8 |

The new build was made without link-time optimization.

## Choices

- **The catalog.** Building it once for each node would be simpler, but still costs all its entries. The comparison names the tables that it narrows, and lists any other whole, so a new kind of entry costs time and is never missed. The prototype took the full pass for a removal. Here only a bucket in doubt does, since the disk remembers what it keeps beside the catalog.
- **Removing a bucket** also had a patch, for a scan of every partition. That scan had gone by then, with the revival that it served.
- **The saved map.** The prototype appended to a log. Rot in its last delta then looks like a torn write, and the node would start from an older map without knowing. So the file of deltas is replaced whole, under one checksum, until it has an eighth of the map's size. That writes a sixteenth of the bytes on average, and encodes no map.
- **Waves** go by the disk that receives, since a disk that got its seats in two waves would have its sources read their indexes twice. Partitions that are down to one good copy do not wait.

## A wrong guess

At first leftovers waited only while some move was under way. The test then counted 36 passes by 11 disks: a new disk finishes its 32 moves in one round, and for a moment none is under way. So they now outwait a lull of three reports.
