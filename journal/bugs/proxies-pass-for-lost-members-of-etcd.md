# A proxy passes for a member that etcd has lost

Kind: errors. Status: fixed. Found by: a tester of etcd's fixes.

**How it showed.** etcd was recovered onto one member, while HAProxy held the ports of the other two. A node that restarted did not serve. Without the proxy it did.

**Cause.** The census (`registry/etcd/run.rs`) counted each URL that takes a connection as a member, even if it then hangs up. One process of three is too few to tell whether etcd has restarted.

**Fix.** A member that is left over from before a restore must still count, even if it hangs up at `/metrics`, as it may have given this client the record of the run. But such a member answers gRPC, and a proxy with nothing behind it does not.
So where more URLs were reached than etcd has members, each endpoint is called once, and those whose connections fail or close do not count.

**Where else it was sought.** The quick check that a run goes on had the same count, and shares the fix.

**Test.** `a_node_starts_though_proxies_hold_the_ports_of_lost_members`, which failed before the fix. It now also puts the proxies before the endpoints. A leftover member that hangs up has no test.

**Cost.** One call for each endpoint in such a census, and none otherwise. A proxy that holds that call for 3 s without closing it still counts.
