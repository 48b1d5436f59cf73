# Fifteen planted bugs

**Problem.** The tests show that each named `Rule` and `Edge` is needed, but their authors chose those. Would the tests notice a slip that
nobody had named?

**Method.** Somebody who wrote none of the code chose fifteen slips from the source, five in each layer, before opening the tests. All went into
one build of commit 2509369, behind an environment variable. A bug counts as caught if a test fails with it and passes without it.

**Result.** Eight were caught, and seven were not. Each of the seven now has a test, which was seen to fail with the bug and to pass without.

| | The slip | What it would cost | At first | The test that catches it |
|--:|---|---|---|---|
| | **Store and disk** | | | |
| 1 | A write is acknowledged as superseded by a newer version that is damaged | A copy is counted that cannot be read | caught | `a_bad_chunk_keeps_its_version_acknowledges_nothing_and_is_mended_by_a_good_copy` |
| 2 | A link takes a part that is marked as damaged | An object that passes for intact and lacks a part's bytes | **missed** | `a_part_that_has_rotted_or_has_no_bytes_is_not_linked_into_an_object` |
| 3 | A reader looks past an unflushed write of an earlier epoch | A fenced read misses a write | caught | `on_a_hard_disk_a_reader_may_pass_writes_of_its_epoch_until_one_is_durable` |
| 4 | One blank superblock outranks a damaged one | A disk with data invites formatting | **missed** | `a_disk_whose_start_was_wiped_is_not_blank_while_any_superblock_is_left_however_rotten` |
| 5 | With direct I/O, a flush does nothing | A power cut loses acknowledged writes | caught | `a_flush_asks_the_kernel_to_sync_and_reports_its_answer` |
| | **Protocol** | | | |
| 6 | What a lost disk has yet to hand over does not follow a split | The new half's survivors are accepted without the last copy | **missed** | `every_piece_of_a_pending_partition_is_pending_after_splits` |
| 7 | The table of committed versions ignores `step` | A conditional write is shown while a member lacks it and is not on record | **missed** | `a_conditional_write_is_not_shown_while_a_member_lacks_it_and_is_not_on_record` |
| 8 | A round stands although its source has opened again | A disk votes on the word of one that may have gone back | caught | `a_round_is_void_if_anybody_in_it_has_opened_or_been_lost_since` |
| 9 | A writer that is outbid does not reserve its second counter | A failed put undoes a later one | **missed** | `nor_does_it_when_the_key_is_ahead_of_every_clock` |
| 10 | A proposer that is outbid takes another's claim for its own | Two conditional writers are both told that they won | caught | `random_runs_keep_every_promise_and_reach_the_rare_paths` (seed 310), and the swarms (seed 64) |
| | **S3** | | | |
| 11 | The right is not checked again once a list of parts has arrived | A revoked key overwrites an object by sending slowly | **missed** | `test_a_list_of_parts_that_is_held_back_does_not_outlast_its_right` |
| 12 | A repeated completion is known by its ETag alone | An aborted upload is reported as completed | **missed** | `test_an_aborted_upload_is_not_taken_for_another_that_had_the_same_bytes` |
| 13 | A form's file is not held to the policy's sizes once it has been read | The policy's limits are passed | caught | `a_page_of_another_site_can_use_a_bucket_and_upload_from_a_form` |
| 14 | A presigned URL may come with unsigned `x-amz-` headers | A put becomes a copy of somebody's object | caught | `bad_input_is_refused_and_the_earlier_value_stays` |
| 15 | A copy onto itself ignores the client's condition | A conditional write becomes a plain one | caught | `writes_honour_their_conditions` |

## Why seven were missed

Most need two things at once, each of which was tested alone: a link and damage (2), zeros and rot (4), a hand-over and a split (6), a low guess and a
failed put (9), a slow body and a completion (11), an abort and equal bytes (12). The switch for a whole rule says little about its parts: leaving
out `Reservations` or `ReadsNeedEverySeat` is noticed, while 9 and 7, which each leave out a corner of one, were not. And in that commit the
simulator's clients made no conditional puts or deletes. They do now, but the bugs were not tried against that.

Bug 10 was caught only by two seeds, and seeds drift, so it has a scripted test too:
`with_no_queue_to_wait_in_only_the_writer_whose_value_stays_is_told_that_it_won`. The first version of that test passed with the bug. It refused
the queue and let four writers race, and some were outbid, but it took slow commits as well to show the bug.

## What to hold against these figures

- The first choice for 14 was a cache of signing keys that ignores the secret. No key's secret ever changes, so that is no bug. It was replaced before
  any run, but after some of the S3 tests had been read. The test that catches it was not among them.
- To spare the machine, the bugs that their likeliest tests let pass were switched on together for the rest of the suite: every test binary of the store,
  the cluster, the simulator, the S3 layer and the server. Three campaigns failed. They pass with the seven, and two of them fail with 10 alone. One
  bug could in principle hide another. The outside audit was not run.
- `when_room_runs_short_long_bodies_wait_and_small_puts_go_on` failed in that commit with no bug switched on, and so counts for nothing here.
- The test of 6 is of the one function, and not a scene in the simulator.
- Fifteen is a small sample, and they were picked to be hard. Eight of fifteen is no measure of coverage, but it does say that more such slips would pass.
