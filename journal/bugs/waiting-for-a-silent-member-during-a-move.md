# While a partition moves, a request waits for a silent member that it could do without

Kind: hang or crash. Status: fixed. Found by: whoever looked into a silence in the soak test.

## How it showed

In looking for the cause of [a silence in the soak](../faults-on-real-processes.md#a-silence-of-six-seconds), we simulated a node that is heard only now and then while
partitions move to a newcomer. In 12 of 300 runs, a request through a healthy node failed or took seconds. No answer was wrong.

## Cause

1. A get that was writing its answer back to the silent member did not notice that the end of the move had been ratified. Only one that still lacked votes did.
2. A streamed put waited for that ratification if its call to the member hung, but gave up at once if the call failed.
3. A move began between a put's body and its commit. The joining disk lacked the body, and was given a copy only if the silent member was already known to be silent.

## Fix

1. The get starts over when the ratification comes, whatever it is waiting for.
2. The put waits for it, for `quorum_timeout` at most.
3. The joining disk is given its copy if the quorum takes longer than `behind_after`.

None of this changes who makes a quorum.

## A get behind another copy

A disk made one read repair of a key at a time. If the joining disk was copying from a member that fell silent, a get that needed that disk waited until the copy timed out. This showed in one of 2,000 runs.
Now a copy takes its turn only once its source has answered. From then on it goes to another member if that one falls silent. The turn only saves work, so no answer depends on it.

## Test

In `crates/sim/tests/cluster/no_majority.rs`: `a_get_that_is_writing_back_to_a_silent_member_goes_on_once_the_end_of_a_move_is_ratified`,
`a_streamed_put_whose_call_to_a_member_fails_waits_for_the_end_of_a_move_to_be_ratified`, `a_streamed_put_that_a_move_overtakes_does_not_wait_for_a_silent_member`,
and `a_get_during_a_move_does_not_wait_behind_a_copy_from_a_silent_member`.

## Cost

While a ratification does not come, a streamed put that has lost a member fails after five seconds and not at once. On slow disks, a joining disk may get a copy a little before its round would have brought it.
Gets that ask for the same read repair at once each have its first window read, though only one writes it.

Second reading: it held, by reading only. No test of a quorum has changed: a get only starts again, and a streamed body is still committed under a quorum of its own.

Attacked: the later turn held, by reading only. A copy that has waited is still written only in the epoch in which its source had the value, and nothing that it waits for takes a turn.
