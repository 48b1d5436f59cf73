# On very slow disks a node lets the whole crowd in between two batches, or refuses all of it

Kind: hang or crash. Status: partly fixed. Found by: the long audit.

## How it showed

The long audit's `a_crowd_is_turned_away` failed now and then on a busy machine: none of its last 1,000 puts was acknowledged. Hundreds of puts timed out with `ServiceUnavailable`.

## Cause

The scenario makes each request to a disk take a hundred times as long as the host's disk took. Such disks are silent for seconds, and then answer hundreds of commits at once.

- **The limit lapsed in the silence.** A queue is judged only when an answer comes. A first fix kept the limit until the next answer, unless a commit had timed out. So one quick commit ended it, and so did one that timed out.
- **Refusing was too quick.** For a second after each batch, writes that found no room were refused at once. The crowd could use up a thousand puts in that time, and have none waiting for the next batch.

## Fix

A full queue of commits keeps its limit for two quorum timeouts after the last commit that was slow and succeeded. Quick commits and failed ones neither end that nor renew it, so commits that hang
for one partition cannot keep the writers of others out for longer. This takes the place of three rules.

A write that finds no room waits for it, for up to 2 s, as soon as commits have been silent for 0.2 s.

We played the scenario in simulated time, with disks that take 0.5, 1.5 or 2 s for each write and each flush. Before, 9 of the 12 last thousands of puts had no success. Now each has at least 40.

## Disks that take over five seconds

A commit could take 10 s. It waits for the batch in progress and then for its own, and for a third if a member is recorded as behind meanwhile. So on disks that take over five seconds for a batch most commits timed out,
however few were let in, and were written all the same. We found no rule of admission that helps.

A commit in a long queue is now waited for longer, by twice the longest wait that has lately ended in success, up to 25 s in all. Commits that hang succeed in nothing, and so extend nothing.
With six seconds for a batch, a thousand puts used to have 22 served and 80 failed. The last four thousands now have 12 and 0, 156 and 60, 220 and 123, 216 and 45.

## What is left

About a quarter of those that are let in still fail, some with `ServiceUnavailable`. To remember a long wait for longer cut the 228 failures to 106, but would keep a node's limit in force for twice as long, and was not kept. To wait longer in a short queue too changed nothing.

No longer timeout helps the scenario, whose clients give up after 12 s.

**So the scenario still fails where the host's disk is busy.** We timed the slowed requests. In each of 14 failed runs the longest flush took 6 to 38 s, since the host had taken 60 to 380 ms.
These runs were on a machine with three to ten times as much work as processors:

| Disks | Before | After |
|---|--:|--:|
| On the host's disk, which a dozen builds and tests shared | 7 of 14 held | 11 of 25 held |
| In memory (`--dir /dev/shm`) | not run again | 15 of 15 held |

The load varied. In the six pairs that ran side by side on the host's disk, three runs of each build held.

## Test

In `crates/cluster/src/policy/admission/tests.rs`: `a_crowd_is_not_let_in_while_slow_disks_pause_between_two_batches`, `quick_commits_let_no_crowd_in_while_slow_disks_pause`,
`a_commit_that_times_out_lets_no_crowd_in_while_slow_disks_pause` and `a_write_that_finds_no_room_soon_after_a_batch_waits_for_the_next`. `writers_whose_commits_hang_do_not_keep_a_later_writer_out` guards the other side.
In `crates/cluster/src/tests/admission.rs`: `a_crowd_on_very_slow_disks_is_refused_in_part_and_served_throughout`, and `a_crowd_is_served_on_disks_that_take_six_seconds_for_a_batch`. For what is left, `known_issue_some_of_a_crowd_time_out_on_disks_that_take_six_seconds_for_a_batch`.

## Cost

After an overload of its disks, a node refuses writes beyond the limit for up to 10 s. On disks that pause for over 0.2 s, a `SlowDown` may come up to 2 s late.
A commit that hangs on an overloaded node may take 25 s to fail, where it took 10.

Attacked: by reading only, and it held. The limit is kept only after a refusal, so a dead or hung disk cannot begin any shedding through this rule.
