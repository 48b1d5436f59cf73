# `status` through a node that is cut off advises giving up its healthy peers

Kind: wrong advice. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** Each peer was listed as not answering, with `cairn admin give-up NAME` as the way to end the wait.

**Cause.** The advice rested only on the silence that this one node met.

**Fix.** A node that has started gives it only if the map has missed one of that peer's disks too. Otherwise it says to check its own network as well.

**Test.** `a_node_that_is_cut_off_advises_giving_up_no_healthy_peer`.

**Cost.** For a dead node the advice comes some seconds later, and not while the registry is down, when the command could not work.
