# A put after a delete is dated before the deleted object

Kind: wrong answer. Status: partly fixed.

## How it showed

On real processes, an object was put while one clock was 5 minutes fast and another node was away. It was deleted and put again, and `If-Modified-Since` with the old date gave 304 for the new bytes.
Two clocks that were set back did the same. An overwrite with no delete was dated rightly.

## Cause

A write is [not dated before the object that it replaces](a-slow-clock-dates-an-overwrite.md), but voters told only the date of a live object. A tombstone has none, and is dropped after a while.

## Fix

A voter that has no object tells a bound on the dates of those that it has deleted (`replica/dates.rs`).

- The store keeps the 2,048 to 4,096 latest such dates by key, in memory, and one bound for the rest (`store/removed.rs`). So a date in the future moves only its own key.
- Before it acknowledges a delete, the disk raises one durable note to that object's second. After the next opening, the note holds for all its keys.
- A disk that joins a partition, or was rolled back, takes on the notes of its sources before its round counts.
- A date over 30 minutes ahead is not noted, and a coordinator ignores a voter that tells one. A voter's clock never becomes a bound: only dates that objects had do.

A conditional put reserves its claim and not its key, so a voter answers for a claim with the date of the claim's key.

| Not chosen | Why |
|---|---|
| A date in the tombstone | It changes the disk format, and goes when the tombstone is dropped. |
| The tombstone's counter, which is a clock reading | One wild clock raises the counters of all keys. |
| Each voter tells the latest date that it has stored | Every put would have to pass every other by a second, so a busy cluster would never come back from one date in the future. |

## What is left

An object that is dated over 15 minutes ahead of the clocks is followed by one with an earlier date, with or without a delete. It takes half of the clocks that a write hears to be that far out, which is one clock if only two nodes are up.
The test is `known_issue_an_object_dated_over_15_minutes_ahead_is_replaced_by_an_earlier_one`.

To be right there, a write must either be refused until the clocks have caught up, or take a later date however far ahead that is. The first closes a key for as long as the clock was wrong, perhaps years.
With the second, a key that is written a thousand times a second gains a day every 90 s. And the bound for deleted keys is shared, as a disk cannot remember each for ever, so one wild date would pass to all new objects for good.
These were weighed by reasoning, and not built. A narrower cure may exist for an overwrite with no delete.

By reading, a date is also not known if an earlier release made the delete, or if each disk that had the object crashed between the tombstone and the note, so that the delete was never acknowledged.

## Test

In `clocks.rs`: `an_object_is_dated_after_one_that_was_deleted`, `a_deleted_date_outlasts_its_tombstone_a_restart_and_clocks_that_go_back`, `a_deleted_date_outlasts_the_disks_that_held_the_object`,
and `a_deleted_date_drags_no_other_key_and_a_wild_one_hides_no_sound_one`.

## Cost

None of this was timed. A delete of an object from a later second than any that the disk has deleted waits for a second flush. Reserving a claim looks up one more key. A disk takes about 100 KB more memory.
There is one new question between nodes, `DeletedDate`. The disk format is the same: the note is a tombstone under a local key.

If a disk opens or joins while a deleted date is still in the future, all new keys on it are dated ahead until that date has come, by 15 minutes at most. The same goes for a disk that has deleted over 2,048 such objects.
Only load can prolong that: over 2,048 deletes a second on one disk, of objects that are under a second old.
