# A controller that keeps restarting puts off a rebuild

Kind: hang or crash. Status: open. Found by: a tester of healing and of the operator's tools.

**How it showed.** With `rebuild_after` at 30 s, the controller was killed every 20 s, and started again within 2 s. After 82 s a dead node was still only silent.

**Cause.** The lease belongs to a node's id, so the new process has it at once. [Each node counts silence](each-new-controller-starts-the-timer-anew.md) in its memory, and the others' counts are not asked for. The same holds whenever a node that has just started is elected.

**Why it is open.** No fix was tried, as it was found too late to test one. A new process could resign if the map has a silent disk, but that changes elections after every power cut. To ask peers for their counts needs a new message.

**Way out.** `cairn admin give-up` the dead node, or stop the one that keeps restarting.

**Test.** `known_issue_a_controller_that_keeps_restarting_puts_off_a_rebuild`.
