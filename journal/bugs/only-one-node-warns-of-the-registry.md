# Only the controller's `status` has the registry's warnings

Kind: errors. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** Two members of etcd got new addresses. Through all nodes but the controller, `status` gave no warning. A node that was then restarted opened no disk.

**Cause.** `upkeep/report.rs` gave only the asked node's own warnings of the registry, and only the controller repeats the census that finds them.

**Fix.** Each node puts them among the problems of its report, which changes no message. A node that has such a warning looks again every 30 s, so that a former controller does not spread an old one for good. They are marked, so that each is shown once, and stays a warning. A first try without the mark turned them into a trouble for each node, which an existing test caught.

**Where else it was sought.** A certificate's flaws take the same way.

**Test.** `status_has_the_warnings_that_other_nodes_have_of_the_registry`, in `crates/cairn/tests/operation/true_words.rs`.

**Cost.** Reports are longer by the warning while it lasts.
