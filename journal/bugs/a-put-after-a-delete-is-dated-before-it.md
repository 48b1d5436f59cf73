# A put after a delete is dated before the deleted object

Kind: wrong answer. Status: partly fixed. Found by: the independent check of the promises; the gaps in the fix, by testers who had not written it.

## How it showed

On real processes, an object was put while one clock was 5 minutes fast and another node was away. It was deleted and put again, and `If-Modified-Since` with the old date gave 304 for the new bytes.
Two clocks that were set back did the same. An overwrite with no delete was dated rightly.

## Cause

A write is [not dated before the object that it replaces](a-slow-clock-dates-an-overwrite.md), but voters told only the date of a live object. A tombstone has none, and is dropped after a while.

## Fix

Each disk keeps the 2,048 latest dates of deleted objects by name, durably, and one bound for the rest (`deleted_dates.rs`, `replica/dates.rs`). A voter that has no object tells both.

- The next object of that name follows the date however far ahead it is, as an overwrite does. No other object is moved by it.
- A date goes into the log before its tombstone. No clock decides whether it is kept, as the clock may be the wrong one.
- A disk that joins a partition, or was rolled back, takes on the dates of its sources before its round counts. One that has only the tombstone takes the date from a peer that has missed the delete.
- Before a bucket is removed, its dates are read from a quorum of every partition and written to a quorum of every partition (`coordinator/bequest.rs`). The latest 512 go by name, and the rest as a bound for that bucket's name.
- A bound moves no date. It [marks](../a-bound-on-dates-marks-an-object.md) the new object, and a condition on a date up to the mark gets the whole object or an error.
- A key that is written many times a second is held 15 minutes ahead. Only a date that writes have pushed is [held](a-busy-key-runs-ahead-of-the-clocks.md). Two writes then share a date only within one second, as with right clocks.

A conditional put reserves its claim and not its key, so a voter answers for a claim with the date of the claim's key.

| Not chosen | Why |
|---|---|
| One durable date for each disk | It was the first fix. After a restart a date in the future passed to all new keys, and so could not be followed beyond 15 minutes. |
| A date in the tombstone | It changes the disk format, and goes when the tombstone is dropped. |
| The tombstone's counter, which is a clock reading | One wild clock raises the counters of all keys. |
| Each voter tells the latest date that it has stored | Every put would have to pass every other by a second, so a busy cluster would never come back from one date in the future. |
| A date in the map for each removed bucket | It would move every object of the new bucket, and go back with a restored registry. |

## What is left

An object that an earlier release deleted is followed by an earlier date, if wrong clocks had dated it ahead. That release kept the date nowhere: it leaves the same tombstone whatever the date was. Only marking every new object for ever would cover it.
`known_issue_an_object_that_an_earlier_release_deleted_is_followed_by_an_earlier_one` shows it.

## What the second fix left

It dated a new object after the bound, by 15 minutes at most, and dropped a bound over 30 minutes ahead. Once a disk had deleted over 2,048 objects that were dated ahead, three things went wrong. [The mark](../a-bound-on-dates-marks-an-object.md) has closed them all.

1. Its new objects were dated ahead too.
2. A forgotten date over 15 minutes ahead was followed by an earlier one.
3. A forgotten date was shared if it was crowded out and its name put again, both in the second in which the clocks reached it.

No choice of date mends both of the first two in bounded room. Let *n* names be put and deleted while all clocks agree, each with one of two dates, and then let the clocks go back.
Until that moment nothing tells this from a sound history, so a disk must treat it like one. A disk that keeps fewer than *n* bits is then in the same state after two histories in which some name had different dates.
The next object of that name gets the same date in both, so it is either too early for one or needlessly ahead for the other. Room that grows with every name ever deleted would mend both, but then deleting would no longer free a disk.
That was taken for a proof that they had to stay. It overlooked that a condition may be answered with an error.

These were weighed, and not built:

| | Why not |
|---|---|
| Ignore an `If-Modified-Since` that is in the future. | The wrong 304 would come all the same, once the clocks have passed the old date. |
| Give 304 only for an equal date. | HTTP and S3 give it for every later one, and clients that send the time of their last visit rely on that. |
| Follow a bound however far ahead it is. | Objects that follow it and are deleted raise it, so it would run away, and pass to other disks. |

Attacked: the first fix, with staged scenes. A power cut between the tombstone and its date lost the date; a wild date hid every later one; an object dated over 15 minutes ahead was overwritten by an earlier one; and with right clocks a slow conditional put was dated ahead. Those are fixed.
The table and the passing on of a bucket's dates held on real processes, with power cuts, wiped and full disks, and the data of both earlier releases.
But [a paused write was dated ahead](a-paused-write-is-dated-in-the-future.md), [a busy key ran away](a-busy-key-runs-ahead-of-the-clocks.md), and [a date was shared as the clocks reached it](clocks-reach-a-date-in-the-future.md). Those are fixed too.

## Test

Those of the mark are in the two `date_marks.rs`, and the rest in `clocks.rs`. The first case is `an_object_is_dated_after_one_that_was_deleted`. These four showed what the first fix left:

- `after_a_restart_a_deleted_date_in_the_future_passes_to_no_other_key`
- `a_deleted_object_dated_over_15_minutes_ahead_is_followed_by_a_later_one`
- `an_object_in_a_bucket_that_is_made_again_is_dated_after_the_old_one`
- `an_object_dated_just_15_minutes_ahead_is_replaced_by_a_later_one`

Others there cover power cuts, full and replaced disks, a full table, members that missed the put or the delete, and a bucket whose objects change partitions.

## Cost

None of this was timed.

- Deleting an object writes one more record, under the same flush, unless the object is older than the disk's bound. A delete, or reserving a claim, looks up one more key.
- A disk takes about 250 KB more memory, and 130 KB of room. One of under 32 MiB keeps fewer dates. The disk format is the same: the dates are tombstones under local keys.
- A disk that joins a partition reads up to 50 KB more from each source. Removing a bucket reads as much from every disk, has each scan the bucket once more, and writes up to 513 records to each. It gets 503 if that takes over 5 s.
- A delete no longer ends a wrong date. A name stays ahead until the clocks catch up.
