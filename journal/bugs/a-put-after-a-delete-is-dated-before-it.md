# A put after a delete is dated before the deleted object

Kind: wrong answer. Status: partly fixed. Found by: the independent check of the promises.

## How it showed

On real processes, an object was put while one clock was 5 minutes fast and another node was away. It was deleted and put again, and `If-Modified-Since` with the old date gave 304 for the new bytes.
Two clocks that were set back did the same. An overwrite with no delete was dated rightly.

## Cause

A write is [not dated before the object that it replaces](a-slow-clock-dates-an-overwrite.md), but voters told only the date of a live object. A tombstone has none, and is dropped after a while.

## Fix

A voter that has no object tells a bound on the dates of those that it has deleted (`replica/dates.rs`).

- The store keeps the 2,048 to 4,096 latest such dates by key, in memory, and one bound for the rest (`store/removed.rs`). So a date in the future moves only its own key.
- Before it writes a tombstone, the disk raises one durable note to that object's second. After the next opening, the note holds for all its keys.
- A disk that joins a partition, or was rolled back, takes on the notes of its sources before its round counts.
- A date over 30 minutes ahead is not noted, and a coordinator ignores a voter that tells one. A voter's clock never becomes a bound: only dates that objects had do.

An overwrite follows a live object's date however far ahead that is, as voters tell it apart from their bound. A delete ends such a date.

A conditional put reserves its claim and not its key, so a voter answers for a claim with the date of the claim's key.

| Not chosen | Why |
|---|---|
| A date in the tombstone | It changes the disk format, and goes when the tombstone is dropped. |
| The tombstone's counter, which is a clock reading | One wild clock raises the counters of all keys. |
| Each voter tells the latest date that it has stored | Every put would have to pass every other by a second, so a busy cluster would never come back from one date in the future. |

## What is left

Each has a `known_issue_` test in `clocks.rs`. All take an object that is dated ahead of the clocks, so half of the clocks that a write hears must have been wrong. That is one clock if only two nodes are up.

| What happens | Why it stays |
|---|---|
| A deleted object that is dated over 15 minutes ahead is followed by an earlier date. | Keys that a disk no longer tells apart share one bound, so to follow it would date every new object that far ahead. A durable date for each such key, handed on with its partition, would cure it. That was not built. |
| After a disk opens or joins, a deleted date that is still ahead passes to all its new keys, by 15 minutes at most. | The same cause. It is the price of the fix: a date that is too late gives no 304 for new bytes. |
| An overwrite shares the date of an object that is within a second of 15 minutes ahead. | That is also where a busy key is held. Without the limit, a step of 2 s in the clocks would send a busy key years ahead. |
| An object that an earlier release deleted is followed by an earlier date. | No fix exists, short of dating all objects ahead after an upgrade: that release kept the date nowhere. |
| So is an object whose bucket was removed and made again. | The new bucket has other keys, on other disks. The registry would have to keep a date for each removed name. That was not built. |

Attacked: with staged scenes. Full disks delete and write the note while a third takes no flush. By reading, memory is bounded, uploads expire by their own date and not by these, and a note that fails gives 503, never an error that denies the delete.
Four things broke, and are fixed:

- A power cut between the tombstone and the note lost the date. The note now comes first.
- A note that wrong clocks had made wild hid every later date until the next opening. It is now dropped when the disk's clock shows it to be wild. So a clock that falls 30 minutes behind drops a sound one.
- An object dated over 15 minutes ahead was overwritten by an earlier one.
- With right clocks, a slow conditional put was dated ahead, as it judged a new object by old clock readings. They are now aged.

## Test

In `clocks.rs`: `an_object_is_dated_after_one_that_was_deleted`, `a_deleted_date_outlasts_its_tombstone_a_restart_and_clocks_that_go_back`, `a_deleted_date_outlasts_the_disks_that_held_the_object`,
and `a_deleted_date_drags_no_other_key_and_a_wild_one_hides_no_sound_one`.
For the attack: `a_deleted_date_outlasts_a_power_cut_just_after_each_tombstone`, `a_wild_date_hides_no_sound_one_though_no_restart_comes_between_them`,
`a_wild_date_is_passed_by_each_kind_of_overwrite_and_ends_with_a_delete`, `a_slow_conditional_put_is_not_dated_in_the_future_while_all_clocks_are_right`, and `full_disks_note_a_deleted_date_while_the_third_takes_no_flush`.

## Cost

None of this was timed. A delete of an object from a later second than any that the disk has deleted waits for a second flush. A delete, or reserving a claim, looks up one more key. A disk takes about 100 KB more memory.
There is one new question between nodes, `DeletedDate`, and one more number in the answer to a reservation. The disk format is the same: the note is a tombstone under a local key.

If a disk opens or joins while a deleted date is still in the future, all new keys on it are dated ahead until that date has come, by 15 minutes at most. The same goes for a disk that has deleted over 2,048 such objects.
Load can prolong that: over 2,048 deletes a second on one disk, of objects that are under a second old. So can one key that is dated ahead and is put and deleted more than once a second: it stays 15 minutes ahead, and so does the note.
A key that is over 15 minutes ahead gains a second with each overwrite, until it is deleted or the clocks catch up.
