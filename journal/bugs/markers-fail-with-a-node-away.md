# On full disks, deletes with versioning fail while one node is away

Kind: errors. Status: fixed. Found by: a tester of users' requests.

**How it showed.** Every such delete got 503, while those without versioning went on.

**Cause.** A marker was judged like a put, which needs all three members when two are nearly full. But each member keeps room for it, also the one that is away.

**Fix.** If no member refuses and one is silent, the coordinator reads the name's current version, and goes on if that is an object.
Other entries [still get 503](deletes-of-absent-keys-fill-the-headroom.md#deletes-that-free-nothing), as the absent member keeps no room for them: markers that hide nothing, and the claims of conditional deletes and of a marker's removal.
A tester of that fix found that it left out suspended buckets, where only the null version was read. It now covers every bucket with versions.

**Test.** `nor_do_they_while_a_node_is_away` and `nor_do_they_then_in_a_suspended_bucket`, in `crates/sim/tests/cluster/disks/markers_on_full_disks.rs`.

**Cost.** One more read for such a delete.
