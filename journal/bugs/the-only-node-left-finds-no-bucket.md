# The only node left serves nothing if no client has used it, or after a clean restart

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** Two of three nodes died. The third had every write, and gave 503 for 20 of 20 keys while it said that it was ready. After one earlier get through it, it served all.

**Cause.** `Coordinator::look_up` needs most nodes to confirm the catalog once in each process, and only a client's request starts that. Probes of readiness skip it.

**Fix.** None was tried. A node should confirm at its start, and a registry that is vouched for should stand in for the majority, as it does for the lone read itself.

**Test.** `known_issue_the_only_node_left_serves_nothing_if_no_client_has_used_it`, `known_issue_the_only_node_left_serves_nothing_after_a_clean_restart`. Neither asks about readiness.
