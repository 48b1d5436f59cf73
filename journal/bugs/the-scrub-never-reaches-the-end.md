# The scrub starts again whenever a disk is opened, and is too slow for a full one

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

A store that was opened again between steps of its scrub was read six times over, and rot near its end was never found. By arithmetic, 85% of 16 TB at 8 MiB/s takes 19 days, where the documents said a week.

## Cause

The scrub's place was only in memory, and its rate was a constant, with the time of each read on top.

## Fix

- The manifest keeps the place. The scrub takes a checkpoint after each 2 GiB, so a crash costs it little. `cairn admin scrub` starts from the first extent.
- Unless `scrub_rate` is set, a pass is planned to take 90% of `scrub_every` at most, and makes up for time that it has lost to clients.
- The scrub waits five minutes after an opening, and no longer an hour. The disk counts its openings until a pass ends, and each halves the wait. So further restarts do not put the scrub off.
- The place is saved after the first extent, and then each time that the work has doubled. Otherwise a disk that crashed before each 2 GiB, which is four minutes at the least rate, got no further.
- The index has no saved place. If a restart cuts its reading short, a second try starts at a random block, and after that the objects have their turn again.

Its reads still have the lowest priority, so a disk that clients saturate all week is scrubbed more slowly. To get any further, a disk must stay open for long enough to look up and read one extent.

## Test

`sim/tests/store/scrub.rs`, and `a_full_disk_of_16_tb_is_scrubbed_within_a_week_and_not_much_faster` (`cluster`), which checks the pacing alone. `sim/tests/cluster/scrubs.rs` has the wait, in `a_disk_that_is_restarted_every_four_minutes_is_scrubbed` and the tests beside it.

## Cost

By arithmetic, about 25 MiB/s on a full disk of 16 TB, which is an eighth of its time. A disk that takes over five minutes to catch up now pays that meanwhile. The disk format is now 3; format 2 is still read, and 13e223f refuses a disk that this release has opened.

The count is one small write after an opening, and one after a pass. A pass takes a few more checkpoints. A disk that is restarted again before its pass has ended is scrubbed sooner, perhaps while it catches up.
Two restarts during the reading of the index leave the rest of it for the next pass.

Attacked: the wait was first counted by the time of day. A machine that starts with the same time each time, as one with a flat clock battery does, was still never scrubbed
(`a_disk_that_is_restarted_every_four_minutes_is_scrubbed_though_it_always_opens_at_one_time`). Now no clock is read.
A full disk is scrubbed between restarts too, and loses nothing when its power is cut at each step of a scrub (`a_full_disk_…`, in both files of tests).
On real processes, with a cluster that 13e223f wrote, `scrub_every = 60s` and a power cut every ten seconds, a rotten object was mended within seven starts. Before the fix it was not.

Attacked again, by reading: the halving held. No count overflows the shift, a wait that is already over is zero, and a count that cannot be written skips the wait.
