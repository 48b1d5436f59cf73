# A forged version stops a node

Found by the fuzzing of messages between nodes, on seed 283, once other changes had moved its dice. **Fixed.**

**Cause.** A damaged answer gave a version whose step was the highest number. A conditional write added one to it, and overflow checks stop the process.
It takes a peer that has the cluster's secret.

**Fix.** That sum saturates, and so do the three others that add to a step or a counter which a peer can supply. No run without forged messages changes.

**Test.** `no_message_makes_a_node_panic_or_allocate_without_bound` fails on that seed without the fix.
