# `trust-registry` on a registry that was restored gives old values

Kind: wrong answer. Status: open. Found by: not recorded.

## How it showed

By reading, and then in a scene. A and B acknowledge a put. The registry, B, C and the folders are restored to before it, and A stays away. The cluster waits for A, as it should.
An operator then says that the registry was not restored, and the value before the put is served.

## Cause

Compare that with a run in which everything loses power at the moment of the backup, and A never returns. All that is in reach has the same bytes in both. In the second run the operator is right, and the command must end the wait.

## Attempts

None can succeed, as only A knows better. What can be caught is caught: the command is refused while any node that answers, or any disk that it has read, knows of a change that the registry lacks
(`the_registry_is_not_trusted_while_a_node_that_answers_knows_better`). If A returns with such a change, the members stop serving without it.

## Test

`known_issue_a_restored_registry_is_believed_if_an_operator_says_that_it_was_not_restored`, in `crates/sim/tests/cluster/registry_runs.rs`.
