# A new admin token locks the runbook out, and a new secret splits the cluster

Kind: outage. Status: fixed. Found by: the review of commit 13063706.

**How it showed.** After an edit of `nodes/admin.token`, `setup` said that no setting had changed, and put the new token in `cluster.json`. `maintenance` and `safe-to-stop` then failed until a node had been restarted unchecked.
A new `cluster.secret` got the same words, though the first node to restart with it is cut off.

**Cause.** `setup` compared only the settings, and `cluster.json` had room for one token while the nodes have two.

**Fix.** `setup` names every file that differs from what it last handed out. `cluster.json` keeps the earlier tokens, and `cairn admin` tries them after a 401, and warns.
A change of secrets is refused unless nodes with the old file and the new accept each other.
To have nodes read the token again without a restart was weighed. It leaves the gap between `setup` and the copying, and an older build would not do it.

**Test.** `the_runbook_takes_a_new_admin_token_to_every_node`, `setup_hands_out_a_new_secret_only_in_steps_that_keep_the_nodes_together`.

**What is left.** `setup` knows what it has handed out, and not what the nodes run with. It cannot stop an operator who skips the restarts between two passes.
