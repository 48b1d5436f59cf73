# A proxy passes for a member that etcd has lost

Kind: errors. Status: open. Found by: a tester of etcd's fixes.

**How it showed.** etcd was recovered onto one member, while HAProxy held the ports of the other two. A node that restarted did not serve. Without the proxy it did.

**Cause.** The census (`registry/etcd/run.rs`) counts each URL that takes a connection as a member, even if it then hangs up. One process of three is too few to tell whether etcd has restarted.

**Fix.** None was tried. It must still count a member that is left over from before a restore, and hangs up.

**Test.** `known_issue_a_node_cannot_start_if_proxies_hold_the_ports_of_lost_members`.
