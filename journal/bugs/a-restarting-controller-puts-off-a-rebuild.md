# A controller that keeps restarting puts off a rebuild

Kind: hang or crash. Status: fixed. Found by: a tester of healing and of the operator's tools.

**How it showed.** With `rebuild_after` at 30 s, the controller was killed every 20 s, and started again within 2 s. After 82 s a dead node was still only silent.

**Cause.** The lease belongs to a node's id, so the new process has it at once. [Each node counts silence](each-new-controller-starts-the-timer-anew.md) in its memory, and the others' counts are not asked for. The same holds whenever a node that has just started is elected.

**Fix.** A controller that begins while a disk is silent asks up to seven reporting peers for their counts, and takes the longest. Any of them would have acted on its own count, had it been elected.
To have a new process resign was not built: it would slow every start after a power cut, and the next controller may be just as young.

**Test.** `a_controller_that_keeps_restarting_does_not_put_off_a_rebuild`, which failed before the fix.

**Cost.** One more question between nodes, from level 3, and up to seven calls for such an election.

**Limits.** A controller listens for 4 s before it judges any disk, so one that never runs that long gives nobody up.
