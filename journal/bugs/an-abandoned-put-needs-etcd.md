# With etcd down, a key whose put was abandoned takes no conditional write

Kind: errors. Status: open. Found by: a tester of the promises.

**How it showed.** All nodes were well, and a client hung up on puts, before or during an outage of etcd. Conditional puts, changes of tags, copies onto themselves and deletes by id of those keys got 503 until etcd was back: 50 of 96 requests, and none without the hang-ups. With versioning, a later put did not clear it. 0.2.0 has it too.

**Cause.** A put that is dropped after `Reserve` stays in the members' tables of unfinished writes. `surface` in `coordinator/failed_writes.rs` can end it only by `Change::Fence`, which needs the registry. No fix was tried.

**Test.** `known_issue_an_abandoned_put_stops_conditional_ones_while_the_registry_is_down`. The same scene passes with the registry up.
