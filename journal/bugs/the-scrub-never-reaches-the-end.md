# The scrub starts again whenever a disk is opened, and is too slow for a full one

Kind: hang or crash. Status: partly fixed.

## How it showed

A store that was opened again between steps of its scrub was read six times over, and rot near its end was never found. By arithmetic, 85% of 16 TB at 8 MiB/s takes 19 days, where the documents said a week.

## Cause

The scrub's place was only in memory, and its rate was a constant, with the time of each read on top.

## Fix

- The manifest keeps the place. The scrub takes a checkpoint after each 2 GiB, so a crash costs it little. `cairn admin scrub` starts from the first extent.
- Unless `scrub_rate` is set, a pass is planned to take 90% of `scrub_every` at most, and makes up for time that it has lost to clients.
- The scrub waits five minutes after each opening. It waited an hour, so a disk that was restarted more often than that was never scrubbed.

Its reads still have the lowest priority, so a disk that clients saturate all week is scrubbed more slowly.

## What is left

A disk that never stays open for five minutes is scrubbed only on command, as the wait begins again at each opening: `known_issue_a_disk_that_is_restarted_every_four_minutes_is_never_scrubbed`.

## Test

`sim/tests/store/scrub.rs`, and `a_full_disk_of_16_tb_is_scrubbed_within_a_week_and_not_much_faster` (`cluster`), which checks the pacing alone. `rot_is_found_and_mended_within_six_minutes_of_a_restart` (`sim`).

## Cost

By arithmetic, about 25 MiB/s on a full disk of 16 TB, which is an eighth of its time. A disk that takes over five minutes to catch up now pays that meanwhile. The disk format is now 3; format 2 is still read, and 13e223f refuses a disk that this release has opened.

Attacked: only read. Nothing was found.
