# Clients that pause in mid-put make a healthy disk refuse everybody

Kind: hang or crash. Status: fixed. Found by: an attack on another fix.

**How it showed.** Three nodes had twelve hard disks each. On each, 64 clients sent 2 MiB of a put to one key, and paused. With all nodes up, other clients' gets and puts of keys on the same disks gave 503 until the paused puts ended.

**Cause.** A put may be some windows ahead of its members, and does not poll its calls while it waits for its client. A call to the node's own disk runs in the put's task, so it kept its place in the disk's queue.
With 16 MiB in that queue and no write finished for a second, a disk counts as stalled. It then refuses all calls, and so also the writes that would show that it has not.

**Fix.** A window for the node's own disk is written in a task of its own (`ask_ahead`), as one for any other disk is.

**Test.** `a_client_that_pauses_leaves_nothing_in_the_queue_of_its_nodes_own_disk`, in `crates/cluster/src/tests/puts.rs`.

**Cost.** One task for each such window. A paused get still keeps up to two places of 16 KiB; 1,500 of them through one node did not come near the limit.
