# A replaced machine takes its name back while its successor is away

Kind: errors. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** A dead machine was replaced at another address, and booted again. Its node ended as a duplicate, and was restarted as the shipped unit would. When the successor was away for `rebuild_after`, the old one took over.
The successor's healthy disk was recorded as lost, and its node could not start. No object was lost.

**Cause.** `require_disks` let a node move without a disk that is given up, and the map did not say whether an operator or the timer did that. The unit restarts a duplicate as it does any failure.

**Fix.** From level 3, `give-up` is a change of its own, `ReleaseDisk`, and the map remembers it until the disk is back. A machine that has disks of the cluster, none of them a current one of its node, takes over only on that word.
A blank machine, and a node that moves with some of its disks, need only the timer, as before.

**Test.** `a_replaced_machine_takes_its_name_back_only_on_an_operators_word`, which failed before the fix.

**Cost.** One more kind of change. While any disk is released, a snapshot of the map ends with their ids. A node whose disks are all restored at a new address now always needs the `give-up` that the runbook asks for.

**Limits.** Below level 3 nothing has changed. The old machine still takes over if an operator gives its successor up, or if the successor uses other paths and the old disks were never declared lost or forgotten. Both look like a move that is wanted.
