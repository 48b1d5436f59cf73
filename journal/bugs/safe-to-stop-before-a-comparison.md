# A node is "safe to stop" before a restarted peer can serve conditional writes

Kind: errors. Status: open. Found by: a tester of the fixes of full disks.

**How it showed.** One node was killed and came back. As soon as the cluster was whole and `safe-to-stop` agreed, another was killed. Conditional puts, deletes by id and changes of tags then got 503 until it returned. With 6 s more between the two, or with SIGTERM, all passed.

**Cause.** Two members can serve a conditional write only if each has compared the partition with every peer since it opened (`replica/unfinished.rs`). That comes after the round which gives it its vote, and neither check waits for it.

**What is left.** No fix was tried. A disk's report could say that it has yet to compare, which is a change of format.

**Test.** `known_issue_a_node_is_safe_to_stop_before_a_restarted_peer_can_serve_conditions`.
