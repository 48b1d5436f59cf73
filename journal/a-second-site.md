# A second site

A lost site lost everything, and the only backup stopped nodes. [The change feed](the-change-feed.md) tells of each write at least once, in any order, and from any node. Plain S3 lets a sender add only at the top of a key's history, with an id of the store's choosing, and a marker carries no metadata. The order, the repeats and the markers had to be designed around that.

## Which copy is of what

| Option | Why not |
|---|---|
| Keep the ids, by a claim and a leap of epochs there | It works only with Cairn, and changes the map's rules. |
| A ledger, as [the import](moving-in.md) has | Two more writes for each object, on disks that are short of seeks. Two senders would need a lock. |
| Conditional puts | Not every store has them, an ETag comes back, and a claim doubles the flushes there. |
| **Nothing recorded: a copy names its original in its metadata** | Chosen. A sender lists the key at both sites, acts on the difference, and looks again. |

Of several copies of one version the highest counts, and only lower ones are removed. That needs no agreement between senders. A marker is known by the copies on either side of it.
A copy is put without its lock, and gets that once it is seen to be the one to keep.

A listing by prefix asks every disk of a Cairn, so two for each put would not scale. With `x-exact-key` it asks three. A new object then costs the second site two such listings and a put.

## What the model found

`transfer/src/mirror/model.rs` runs the real loop on two stores in memory, with senders that race and die, failed puts that show late, deletes by id and expiry. It has no lock that refuses a delete, and no listing in pages.

It makes 10,000 runs with deletes by id and expiry, and 10,000 without. None fails. Ten times as many found two more races with stores that merge markers, which are mended. One of those 200,000, seed 92338, failed with no death, [and was mended later](bugs/a-slow-copy-uncovers-an-expired-key.md). With one change each, before a quarter of the runs got a store that merges markers:

| Change | Runs of 20,000 that fail |
|---|--:|
| No second look after appending | 3,527 |
| A marker goes even if nothing live is beneath it | 115 |
| The first site is listed first | 8 |
| A key that has just expired is not covered again | 5 |
| No fresh start after a removal | 4 |

The last two were not in my first design:

- I had a sender leave newer versions to their own senders, so that a busy key lets it end. But a marker that it removes may have come to stand for a newer one. It now starts afresh after a removal.
- A marker that expires with all beneath it must stay at the second site, or a deleted photo would come back there. A slow sender can still uncover the key just as it expires. It now covers that again, unless it dies too. That happened in 6 of 20,000 runs, where a day is as short as a request. So the model demands this only of runs with no death. It is among [the limits](../docs/second-site.md#what-s3-cannot-promise).

**What it missed.** With seven writes a run, all senders ended. On real processes, senders that raced through 60 versions of one key had not ended after 30 s, as each kept spoiling the other's order. A sender now checks that it is still on top before each further append, and if not waits until the key is quiet.
In the model, three senders of 60 versions then make at most 114 writes, and without it 172. It never showed them not to end.

## Knowing what has arrived

| For | How | Why not the other |
|---|---|---|
| Lifecycle | It has the batch sent, and waits for the answer. | Floors stand still in idle partitions, and say nothing of older objects. |
| `x-amz-replication-status` | The floors of a map, once the spool has no batch from before it | A client must not wait for the second site. |

My first sparing sent what the proposing disk's index held. Four seeds in 700 showed that to be a failed put, which the expiry could then spread and destroy unsent. It now reads at a quorum.

The floors are up to 20 minutes late, which no user who polls would believe. So a head also has its node ask, for the next head's sake.

## Smaller choices

- **Who may name a target.** With a bucket's name in the rule, any owner could write over another's copy with the operator's key. So the operator lists the buckets, and a rule names only the target.
- **One object that cannot be sent** would have failed its batch of 1,000 for ever, and marked the target as down. A courier now gives records back. The rest of a batch keeps its name, so that a listing of the spool cannot miss it.
- **SSE-C** is refused under a rule, as nothing could send it.
- **Loops** are refused by asking the other bucket for its own rules. To skip objects that name an original would silently skip any that a client had uploaded with that metadata.
- **Existing objects** are listed into the spool by one node, at most one batch for each disk ahead of the senders.
- **A new cluster is filled by replication,** with the roles exchanged, so the second site serves meanwhile.

## On real processes

`cairn/tests/s3/second_site.py` reads back every version at both sites. It kills, pauses and wipes nodes while the second site fails and loses answers, and it runs the runbook's own lines after the first site is destroyed. It cuts no node off.

MinIO, of January 2025, was tried by hand with the same tests, and taught two things:

- It makes no marker on an absent key or on another marker. Such a key waited for ever. A node now tries a store once, and then leaves those markers out. My first probe used a new key each time, and the fault test found its markers left behind after a lost answer. It now has one key, which each probe clears, and a Cairn is not probed by a write.
- It refuses a part that lacks its upload's checksum, and hangs up before the refusal is read. So that too is tried once, with an empty part.

Of 100 puts of 16 kB, one at a time, the copy could be read at a second `cairn dev` 223 ms after the put's answer at the median, and 434 ms at most. That is one run, on loopback, in an unoptimized build on a very busy machine.

Not measured: the cost on full hard disks at 142 operations a second, a real distance, Amazon's S3, and how fast billions of existing objects are listed.

## Known costs

- Each write lists its key's whole history at both sites, so a key with many thousands of versions is slow to send.
- One object that can never be sent keeps gets from saying `COMPLETED` of anything newer.
- A version that the second site has expired first is sent again at its key's next write, with all above it.
