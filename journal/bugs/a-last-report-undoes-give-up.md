# The last report of a dead node undoes `give-up`

Kind: hang or crash. Status: fixed. Found by: a test in the simulator.

## How it showed

Two scenes hung on one seed after an unrelated change had moved their timing. A node died, an operator gave up its disk at once, and the controller marked the disk as up again. Its rebuild then waited for the full timeout.

## Cause

The controller took a report for a sign of life if it *read* it after the disk was given up. The node had written it before it died.

## Fix

A disk that is given up counts as back only by a report that is read more than two reporting periods after it was last seen to be up.

## Test

`the_last_report_of_a_dead_node_does_not_undo_giving_it_up` puts the crash at ten points of the period.

## Cost

A disk that is given up while it still serves is marked as up again two seconds later than before.
