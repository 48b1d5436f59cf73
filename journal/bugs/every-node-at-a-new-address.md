# Once every node has a new address, no command works

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

After a restore on new machines, each node waited for `give-up` or `rebuild-registry`, and none would take the command.

## Cause

The admin endpoint worked only once the node had enrolled, which waited for those commands.

## Fix

It works as soon as the node has a map. Peers are still answered only after it has enrolled.

## Test

`the_registry_is_rebuilt_when_every_node_has_a_new_address` failed before.

## Cost

None.
