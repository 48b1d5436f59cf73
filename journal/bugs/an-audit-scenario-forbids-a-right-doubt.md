# A scenario of the short audit fails now and then, as it forbids a doubt that is right

Kind: checks. Status: fixed. Found by: the short audit.

## How it showed

`two_machines_and_the_registry_go_back_while_the_third_is_away` waited in vain for the cluster to become whole. Every partition was in doubt. With a pause of 2.5 s before the later writes it failed at the first try.

## Cause

A node saves its map about once a second. If A had saved it after B and C reopened, the rebuilt map shows both to be old. A rebuild marks A as behind, as a record of that may have been lost, so a doubt is
what [is promised](../../docs/promises.md#where-data-that-exists-is-answered-with-an-error). The scenario passed only when all that took under a second.

## Fix

The scenario's operator accepts the survivors if there is a doubt. The judge excuses nothing for that: every later write must still be served through every node.

## Test

The scenario, which held with the pause and without it. A second reader agrees. It accepts a doubt only if the two restored nodes, and no other, have logged that their disks are old. `a_write_of_a_lost_history_does_not_undo_one_that_was_acknowledged_later` stages the case in which none is due, and accepts none.

## Cost

None.
