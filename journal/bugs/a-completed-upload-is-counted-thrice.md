# An object's room is counted three times if its coordinator dies just after completing it

Kind: hang or crash. Status: fixed. Found by: a tester, by reading the code.

**How it showed.** In a staged test, a coordinator is cut off as it answers a completion. Minutes later each disk still counts three times the object's size as used. A disk that is nearly full would refuse puts for which it has room.

**Cause.** The parts, the claim and the object share their bytes, but a store counts each entry in full. The coordinator deletes the first two after it has answered. If it cannot, they stay until the sweep, which runs every ten minutes.

**Fix.** The store [keeps in memory which chunks it has linked](../room-at-85-percent.md#shared-chunks), and counts those once.

**Test.** `an_object_is_counted_once_though_its_coordinator_goes_just_after_completing_it`, in `crates/cluster/src/tests/multipart.rs`, and `linked_chunks_take_their_room_once_wherever_they_are_moved`.

**Cost.** About 30 bytes of memory for each chunk, while it is shared. A disk that is opened meanwhile counts each entry in full, until the sweep.
