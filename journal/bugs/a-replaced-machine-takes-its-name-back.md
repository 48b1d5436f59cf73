# A replaced machine takes its name back while its successor is away

Kind: errors. Status: open. Found by: a tester of the operator's tools.

**How it showed.** A dead machine was replaced at another address, and booted again. Its node ended as a duplicate, and was restarted as the shipped unit would. When the successor was away for `rebuild_after`, the old one took over.
The successor's healthy disk was recorded as lost, and its node could not start. No object was lost.

**Cause.** `require_disks` lets a node move without a disk that is given up, and the map does not say whether an operator or the timer did that. The unit restarts a duplicate as it does any failure.

**Fix.** None was tried. The map could record who gave the disk up. An exit status that the unit does not restart would help too, until the next boot.

**Test.** `known_issue_a_replaced_machine_takes_the_name_of_a_node_that_the_timer_has_given_up`.
