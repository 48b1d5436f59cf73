# No alert fires for disputed objects

Found by a tester of the operator's tools. **Fixed.**

**How it showed.** After a restore, listings failed and `status` said why, but no rule of `deploy/alerts.yml` was pending.

**Cause.** Only `status` counted disputes. They are neither a trouble nor a warning, so no metric had them.

**Fix.** `cairn_disputed_objects` comes from the same counts, and `CairnObjectsDisputed` pages after five minutes. They are still no trouble, as the runbook waits for a whole cluster before it settles them.

**Test.** `so_do_snapshots_of_running_nodes_once_their_disputes_are_settled`, and `deploy/alerts.test.yml`.
