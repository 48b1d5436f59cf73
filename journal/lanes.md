# Lanes: a folder in 16 partitions

## The problem

A photo application lists a folder on every screen, and then gets its thumbnails. The review of commit 13063706 counted 149 calls for one listing among 150 nodes, and 1,507 more with a node dead. At 2% of the peak that is 760,000 calls a second.

## The options

The figures are the review's. The last two columns are simulated.

| Design | Calls | p99 of 20 cold gets from one folder | Fullest disk, at 85% |
|---|--:|--:|--:|
| Hashed keys | 149 | 18 ms | |
| One partition a folder, as grouping was | 3 | 135 ms | 89 to 118% |
| A second index, of names in ranges | 3, and 3 more for every write | 18 ms | |
| **16 lanes** | about 41, at most 48 | 26 ms | 87 to 91% |

## Where a bucket says that it has lanes

| Place | Why not |
|---|---|
| The top bits of the depth, as in the review's prototype | Released buckets may have any depth up to 255. |
| A field of the bucket | A key's partition must follow from its bytes, even once the bucket is gone. The catalog, revival and backups would each need a new record. |
| A new bit in the byte for the kind of key | It doubles the kinds, and the map and the catalog still need the field. |
| **Bit 62 of the bucket's id** | Chosen. Every key, catalog entry and backup has the id already, so there is no new record or change. The rule is that a bucket with a depth gets the bit if level 4 is active. |

There is no option for one lane. It would save 38 calls, and put a screen's gets on three hard disks.

The lanes are the folder's hash plus multiples of an odd stride. Hashing each lane apart, as the prototype did, lets two fall into one partition.

## What the first count showed

- **Equal shares take two rounds.** Among 1,800 disks, nearly half of all folders have two lanes on one disk. With an equal share of a page that disk stops short. So a disk is asked for a share for each lane that it has.
- **A dead node costs more at first.** I had expected the pages to settle every key. But a key above the floor whose third member is silent, and not yet marked as behind, is read singly. That happens once for each coordinator, and only for keys of the last minutes.
- **48 is not the bound in two cases.** A lane that is moving has a fourth disk. And with `memory_snapshots = true`, each node that shares a lane with a silent disk is asked to confirm, once. That is two more calls for most folders that the dead node is in. Sending the confirmation with the page would save them, and was not tried.
