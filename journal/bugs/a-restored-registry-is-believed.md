# A registry that is restored together with machines is believed, and old values are served

Kind: wrong answer. Status: open.

## How it showed

A and B acknowledge a put. The registry and B's machine are restored to before it, and A is away. B and C serve the old value.

## Cause

All that can be reached is just as a power cut would have left it, and Cairn serves after a power cut without waiting for every node.

## Test

`known_issue_a_restored_registry_is_believed_while_a_node_has_not_been_heard`, in `crates/sim/tests/cluster/registry_runs.rs`.
