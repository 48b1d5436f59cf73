# Each node leaks a watch in etcd for every ten quiet seconds

Found by the review of commit 13063706, which counted etcd's watchers among many nodes. **Fixed.**

**How it showed.** etcd's count of watchers rose without end in an idle cluster, and it sent every change of the map to each of them.

**Cause.** Silence proves nothing, so a node drops its watch after `WATCH_TIMEOUT` and makes another. It dropped only the stream of replies.
The stream of requests never ended, and HTTP/2 resets a stream only when both halves are gone. So etcd kept the watch for as long as the connection lasted.

**Fix.** The replies own a guard whose drop ends the requests (`Replies` in `crates/map/src/registry/etcd/client.rs`). That also covers a caller that is cancelled while it subscribes.

**Test.** `a_watch_that_is_given_up_ends_in_etcd_too` reads the count from a real etcd. Without the guard it fails with "etcd keeps the watch".

**Cost.** None.
