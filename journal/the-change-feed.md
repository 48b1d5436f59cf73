# The change feed

An application had to list a bucket to learn what had changed, and a second site needs the same knowledge. There is no leader and no log to follow: a write is three entries in three indexes, and one that got an error may take effect later.

## Who reports

| Option | Why not |
|---|---|
| The coordinator, after the commit | It may die between the two, and knows nothing of a failed put that a read spreads. |
| The coordinator, with an intent written first | A second flush for every put, on disks that are short of seeks. |
| A member, with a cursor of its own | Tombstones would be dropped behind it, and the cursor would have to move with the seat. |
| **A member, with the floor as its cursor** | Chosen. It adds one condition to a round, and no message or kind of key. |

The design is from the review of commit 13063706, where a random model of one partition passed 100,000 runs. Each change that broke that model is now a `Rule`, and a scene in `sim/tests/cluster/feed.rs` catches its omission.

I tried to simplify the hold to "no note is older than the seal". That is wrong. The owner may have only a younger failed put of the key, above an acknowledged one that it never saw. The floor would pass the older, and the younger go with the owner's disk.
So the owner waits for all that it had after its pulls, whenever that was born.

## Where this differs from the review

- **Send first, and spool only after a failure.** The review put every batch in the spool and deleted it again: 600 puts and 600 deletes a second at the target's scale, by its arithmetic. But the floor may pass what a target has acknowledged just as well.
  Now a healthy target costs no object at all, and a scene asserts that. While it is down a node spools every 2 s and not every 250 ms, so a week leaves 45 million objects and not 360.
- **A key is reported only once the read has reached the owner's own entry.** Nothing need remember what was sent for a key that is still owed.
- **All three members take notes,** and two throw them away after 12 s. So a stand-in has the writes from before its owner was missed, and needs no search.
- **A target's start belongs to the bucket, not the rule.** An owner who edits a filter loses nothing that was on its way.
- **Addresses are on no drive,** like access keys. Sealing them with the cluster's secret would have broken them at its rotation, and with a master key would have made every node need one.
- **The map refuses to remove a target that a rule names,** so the feed has no case for that.

A change of tags must add no creation, or a consumer that tags would never end. An entry's stored `Appearance` has neither ETag nor date, so the store tells its observer through `amended`. A search of the index cannot tell, and repeats the creation once.

## What is promised after worse faults

The model had no rot, doubt or restore. Under those the spool is as mortal as any object, and a hand-over may bring a write from below the floor. So the oracle has two halves.

- **Always:** a record names a value that a client put, at a version that two drives had flushed. Nothing disputed, or from before a doubt that stands, is reported.
- **Until the registry goes back, a doubt is cast, or two drives are harmed or lost:** no floor passes an acknowledged write that is in neither the sink nor the spool, and at the end the sink has every entry. After that, it must have every *value*, and the operator may run `resync`.

The review proposed entering each record into the history as a read. The sink does not know when that read began, and the excuses for wrong answers depend on that. So the check goes by the drives.

## What the simulator found

With the feed forced on, 2,858 fresh seeds of six campaigns had one failure that was its own. A batch's put had failed on its way to the member that sweeps its partition. No seal was due there, so no round brought it, and it stayed for ever.
No event was lost, as the put had been repeated. Now a batch above the floor has its partition sealed.

The stricter half of the oracle applied to over two fifths of the runs of `cluster`. The operator ran `resync` for a missing value in two runs.

## How soon events come

One client put 1,000 objects in a row into three nodes of `cairn dev`, in an unoptimized build on a busy machine. Their events reached a webhook on loopback 177 ms after the put's answer at the median, 218 ms at p99 and 234 ms at most, and none came twice.
That is one run. Most of it is waiting on purpose: 100 ms so that the put has reached all members, and up to 50 ms each for the next look at the notes and for a batch to fill.

## A second site

It has [an entry of its own](a-second-site.md). A courier may now give some records back, which wait in the spool and hold up no others.

## Known costs

- A start repeats the events since the floor, which is up to 20 minutes of them, and searches the fed buckets' part of the index. A clean stop could save what it has sent.
- A disk keeps 32,768 notes. Beyond that it searches again, and repeats. Writes that outrun the feed for good would hold the floors.
- It has not been measured on full hard disks at 142 operations a second.
