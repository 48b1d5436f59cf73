# A rebuild or move waits for the whole maintenance of its target

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** A node was stopped for maintenance while a failed disk was being rebuilt onto it. 86 of 171 partitions stayed at two copies, though another node had room, and `status` said that they could not be rebuilt. Moves for balance stayed open too, so one more death failed puts.

**Cause.** A move was cancelled when its target was given up, and a node in maintenance never is.

**Fix.** The controller tells the planner which disks have been silent for `rebuild_after`, planned or not. Moves to those are cancelled, but for a rebuild that has nowhere else to go. `status` asks for a node only on account of partitions in which it has a seat.
To cancel as soon as the target falls silent would be simpler, but each turn of a rolling restart would then throw away what had been copied.

**Where else.** New moves already avoid silent disks. A rebuild whose *source* is in maintenance must wait, as it needs two members.

**Test.** `a_rebuild_does_not_wait_for_a_target_in_maintenance` and `a_drain_does_not_stay_open_for_a_target_in_maintenance`.

**Cost.** What the target had copied of those partitions is copied again.
