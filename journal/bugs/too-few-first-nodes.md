# A new cluster does not serve if `first_nodes` is half of the listed nodes or fewer

Kind: errors. Status: open. Found by: a tester of the operator's tools.

**How it showed.** Three of six listed nodes were started, with `cluster.first_nodes = 3`. No disk was formatted. Three of five served.

**Cause.** `cairn setup` puts every listed node in the map, and a new disk must be ratified by most of all nodes, even those that have never started.

**Fix.** None was tried. Without that count, two halves of a new cluster could each ratify a history of their own.

**Test.** `known_issue_first_nodes_that_are_half_of_those_listed_do_not_serve`.
