# Only the controller's `status` has the registry's warnings

Kind: errors. Status: open. Found by: a tester of the operator's tools.

**How it showed.** Two members of etcd got new addresses. Through all nodes but the controller, `status` gave no warning. A node that was then restarted opened no disk.

**Cause.** `upkeep/report.rs` gives only the asked node's own warnings of the registry, and only the controller repeats the census that finds them.

**Fix.** None was tried. Nodes would have to send these warnings with their reports, which changes a message.

**Test.** `known_issue_status_lacks_the_warnings_that_other_nodes_have_of_the_registry`. It gives one node too short a list of members, so that it does not depend on which is the controller.
