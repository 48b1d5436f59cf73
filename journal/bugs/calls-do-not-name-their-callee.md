# A node at a dead node's address is taken for both

Kind: security. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

With two nodes of three dead, the third was moved to the address of one of them. It counted itself twice, and acknowledged a new bucket and a revocation alone. An operator's `add` or `replace` for the dead node went to it too.

## Cause

A call said who made it, but not whom it was for.

## Fix

Each call has its callee's id, and each admin call its name. Any other node refuses it.

## Test

`a_node_at_the_addresses_of_others_is_not_counted_as_them` and `a_command_for_a_dead_node_is_not_carried_out_by_the_node_that_has_its_address`.

## Cost

The format of calls changed, by one or two bytes each.

Attacked: only read. Nothing was found.
