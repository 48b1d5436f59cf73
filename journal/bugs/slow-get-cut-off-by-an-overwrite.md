# A slow get is cut off when its key is overwritten

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** A client read 32 MiB at 10 KiB/s, and the key was overwritten. The connection ended after 4 MiB.

**Cause.** A reader's lease lasts a minute, and was renewed only when a window was fetched. So it ran out below about 17 KiB/s.

**Fix.** A body renews its leases every 15 s, with a call that does not count as progress. A lease with no progress for a minute is idle, and is ended when the disk is short of room or of leases (`replica/leases.rs`, `replica/room.rs`).
So a client that trickles holds no more against others than it did before.

**Test.** `a_slow_get_outlives_an_overwrite_and_then_its_source`. For the bound, `a_slow_get_gives_up_the_room_of_a_deleted_object_when_a_put_needs_it` and `a_full_table_gives_the_place_of_an_idle_lease_to_a_new_one_and_no_other`.

**Cost.** A new call between nodes, and up to three small tasks for each get of over a window. Not timed. On a disk that has to refuse a put, such a get can still be cut off.

Attacked: only read. Nothing was found beyond the cost above.
