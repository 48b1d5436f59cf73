# A bucket's setting reads as set before it is in force

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** Three of seven nodes were cut off from the rest and the registry. PutBucketVersioning got 503, but GetBucketVersioning then said `Enabled`, while puts through the three went on destroying originals.
Likewise a default retention that had been read was not given, and lifecycle rules that read as removed went on deleting.

**Cause.** A change goes into the map first, and a barrier then tells a quorum of every partition. Reads answered from the map, whether or not a barrier had ended.

**Fix.** Every S3 read of a setting, and the console's, goes through `Coordinator::bucket_in_force`. That runs the barrier itself, unless this node has seen one end since the change. `Map::settings_fenced_by` says which epoch that takes,
in a match over all settings, so a new one does not compile until it has an answer. [Why so](../what-can-be-read-is-in-force.md).

**Where else it was sought.** The ACLs of buckets and objects, and a repeated CreateBucket, whose success says that the bucket has a lock, had the same mistake and the same fix. Tags and CORS rules take that path too.
The sweep already judges an upload's rule again under its ballot. `cairn admin status`, `keys` and `buckets` still show the node's own map, as they must work in any outage.

**Test.** `nothing_reads_as_set_or_revoked_while_nodes_that_are_cut_off_could_go_on_without_it`, in `crates/cairn/tests/faults/revocation.rs`, which fails on fa590a3d.
`a_mode_is_not_read_while_a_partition_could_still_overwrite_though_its_setter_has_died`, in `crates/sim/tests/cluster/versions/in_force.rs`, which fails without the reader's barrier.

**Cost.** A node's first read after such a change, or after its start, calls every node and every disk once. Readers share that, and later ones make no such call. While some partition has no quorum that first read gets 503, and the console promises nothing.
Buckets that never had such a setting are spared. Reads of tags, CORS rules and ACLs read the registry once more.

## A second look

A tester of this fix found that a repeated CreateBucket, which some clients send before each upload, got 503 while any partition had no quorum. It now waits for the barrier only if it asks for a lock.
