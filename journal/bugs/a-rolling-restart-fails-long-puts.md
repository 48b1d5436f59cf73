# A rolling restart fails every put that spans the restarts of two of its members

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** Six puts of 40 s went through a node that stayed up. Two others were restarted in turn, each after `safe-to-stop`. All six got 503.

**Cause.** A member that drops out of a stream never rejoins it, and with one left the put ends (`cluster/src/coordinator/put_stream.rs`).

**Fix.** None was tried. A commit can already copy the body from one holder, so the stream could go on with that. Or `safe-to-stop` could count such streams.

**Test.** `known_issue_a_slow_put_fails_if_two_members_restart_in_turn`. It waits until the cluster is whole, and does not ask `safe-to-stop`.
