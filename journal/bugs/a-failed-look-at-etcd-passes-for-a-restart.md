# A reset connection or an expired certificate passes for a restart of etcd

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** With one node dead, the others served nothing until an operator ran `trust-registry`, though etcd had never stopped. It took one second of resets, or a client certificate that had expired.

**Cause.** Any error after the connect counted as a page that shows no process, since a port that speaks only gRPC may hang up. The node then began a new run, for which nobody had vouched.

**Fix.** A look at a member has three outcomes: its process, an answer that shows none, or a failure. If the members have shown their processes before, and those that failed would make up a majority, nothing is concluded or written.
`status` gives the member and the error. A proxy's 5xx is such a failure too.

**Elsewhere.** Where most members do show their processes and too few of those are on record, a new run still begins without the rest. To wait for them would make a restart with one dead member hang.

A tester of this fix listed three of five members, and killed one of those. A node that restarted then waited for it for ever. One that cannot be reached is now waited for only if all are listed.

**Tests.** `a_request_for_metrics_that_fails_is_no_restart`, `a_client_that_lists_a_bare_majority_does_not_wait_for_one_of_them_that_is_dead`.

**Cost.** If etcd's `/metrics` is moved to another port and the old one just hangs up, a node that starts waits until `registry.etcd_metrics` is set. Before, it waited for all other nodes.
