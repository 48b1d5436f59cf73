# On very slow disks a node stops shedding between two batches, and lets the whole crowd in

Kind: hang or crash. Status: partly fixed.

## How it showed

The long audit's `a_crowd_is_turned_away` failed in 2 of 10 runs on a very busy machine: none of its last 1,000 puts was acknowledged. Hundreds of puts timed out with `ServiceUnavailable`.

## Cause

The scenario makes each request to a disk take a hundred times as long as the host's disk took. On a busy host a flush then takes 2 to 10 s.

A queue is judged only when an answer comes, and its limit lapsed a set time after that. In each of three runs that we watched, it lapsed while the disks were silent and the queue of commits was full.
That grew from about 280 to 600 at once. Then the disks refused calls as stalled, commits timed out, and all new puts were refused until the queue was back under 256.

## Fix

A full queue of commits that has refused a write keeps its limit until the next answer, or for two quorum timeouts. If that answer was slow, the limit is renewed.

## What is left

The scenario still failed 2 of 12 runs on that machine, with four times as much work as processors. With its disks in memory (`--dir /dev/shm`) it held in 6 of 6.

- In one failed run the disks finished 10 of the crowd's commits in the last 11 s, so there was no room to give.
- In the other the limit lapsed again, as it did in two runs that held. One quick answer has that effect, on purpose: commits that hang for one partition must not keep the writers of others out.
  We suppose, and have not shown, that the quick answer was the second attempt of a commit.

## Test

In `crates/cluster/src/policy/admission/tests.rs`: `a_crowd_is_not_let_in_while_slow_disks_pause_between_two_batches`, and for what is left `known_issue_one_quick_commit_lets_a_crowd_in_while_slow_disks_pause`.

## Cost

If the disks stall during an overload, writes beyond the limit are refused for up to 10 s, where it was 3.5 s.

Attacked: in a model of the queue, 600 writers whose commits all timed out took each slot again as it fell free. The limit then never lapsed, and a writer whose commits
would have succeeded was refused for as long as they went on. Now neither rule applies from when a commit fails after a long wait until one succeeds after a long wait
(`writers_whose_commits_hang_do_not_keep_a_later_writer_out`). So on disks that are slow enough for commits to time out, the limit can lapse as it did before.
With this change the scenario failed 1 run of 6 on a busy machine, and without it 2 of 3. Those failures were not traced.
