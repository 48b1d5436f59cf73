# Single operations beside MinIO

The review of commit 13063706 timed 63 operations, and found Cairn behind in some. These are those that are not large transfers.

**Method.** Four nodes of one disk each, on ext4 with flushes, beside MinIO 2025-01-20 at 2 data + 2 parity. One client sent each of the review's requests to all three stores, in random order. "Before" is 4390e18b, and "after" has the changes below,
with others' that came between. Both are release builds without LTO. **The machine had three to four times as much work as processors**, so each step from one process to another cost milliseconds, and trust only large ratios.
Each figure is a median from **one run**, in ms, with the servers' processor time in brackets.

| | Before | After | MinIO |
|---|--:|--:|--:|
| [New metadata](linking-on-new-metadata.md), 128 MiB | 1,021 (1,155) | 43 (19) | 73 (178) |
| The same with versions | 917 (1,057) | 41 (19) | 688 (1,091) |
| The same in 16 parts, the first time (one request) | 905 (1,016) | **763** (629) | 31 (28) |
| The same, later | 827 (999) | **46** (22) | 18 (21) |
| New metadata, 4 KiB | 23 (12) | **20** (10) | 15 (17) |
| List after 3,000 deletes | 43 (22) | **8.5** (4.8) | 5.2 (6.4) |
| List behind 2,000 new markers | 87 (45) | 66 (38) | 115 (301) |
| Get tags | 3.9 (3.2) | 2.0 (1.5) | 3.7 (6.6) |
| Put 4 KiB | 9.5 (5.2) | 8.2 (4.3) | 12 (14) |
| Put if absent | 17 (11) | **19** (9.9) | 13 (14) |
| Versioned delete | 15 (5.7) | **16** (4.9) | 4.9 (8.3) |
| CreateBucket, of 7; of 70 | 36; 30 | **30; 27** | 22; 21 |
| DeleteBucket, of 7; of 70 | 52; 53 | **53; 50** | 11; 12 |
| DeleteBucket after 3,000 deletes (one request) | 208 (136) | **138** (74) | 39 (26) |

Bold is over 1.1 times MinIO. With less load the review had put-if-absent, a versioned delete and CreateBucket within 1.1 times, and DeleteBucket at 2.3.

## Listings

Each tombstone went to the coordinator three times, to be routed and looked up in each page. Merging better could not have come near MinIO, which has none. So disks now keep them to themselves (`Op::ScanObjects`, at level 4).
`quorum_scan/hidden.rs` has the rule. The model has no listings, so only the simulator and `cluster/src/tests/listings.rs` check it.

| Processor time in ms, with disks in memory, in three turns | Before | After |
|---|--:|--:|
| After 30,000 deletes | 232, 224, 224 | 26, 24, 39 |
| Behind 20,000 markers that the floor has passed | 233, 247, 227 | 124, 119, 124 |
| Behind 20,000 that it has not | 263, 239, 265 | 256, 263, 259 |

- With tombstones decoded and then dropped, the listing after 3,000 deletes took 8.1 ms of processor. Telling them by their first byte made it 4.8.
- A member that leaves out a tombstone looks like one that lacks the key. It must not bear out the other two, which may have been restored, so such a key is read singly.
- New markers cannot be left out. Three failed deletes, one on each member, would hide an object that a later get shows.
- **A wrong guess:** that the floor passes every marker within half an hour. A partition is sealed only while it has tombstones, which conditional writes, tags and expiry leave too. With nothing but puts and markers there is no gain. To seal for markers was not tried.
- While any disk is down or behind, listings cost what they did.

## Which rows are at their roofline

This is from reading the code, and counts flushes that must follow one another. MinIO flushes no delete and no rename.

| | Flushes in turn | At the roofline for three flushed copies? |
|---|---|---|
| Versioned delete | One, and its note | Yes. It is a put of no bytes. |
| Put if absent, new metadata | Two: the claim, and the object | In flushes, yes. Of its eight or so round trips, the first read and the search for failed puts could overlap. |
| CreateBucket | The registry, the vows, the registry again, the catalogs | Yes, for a bucket that outlasts a restored registry. |
| DeleteBucket | About twice that, to close it and to remove it, with two listings | No. Those are the steps of this design, and one with fewer was not sought. It was not mended. |
| New metadata in parts, the first time | Two | No. It is bound by MD5, for S3's ETag. |

## Purges and expiry

Both had been mended since the review. Purging 12,000 versions of one key took 0.6 s for the first batch of 1,000, and 1.5 s for the last; it had been over 60. **That still grows**, as each claim passes the tombstones of earlier batches.
Listing and purging 3,000 took 2.5 s, and MinIO 15.

The review's script of a version that outstays its rule passes. That of a new rule beside another bucket's pass allows 6 s with a day of 96 s: it failed once, and passed once at 5.1 s. A disk rests for up to 4 s between batches, however long a day is. With a real day that is well within the promised 15 minutes.
