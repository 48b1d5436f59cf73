# A node that restarts early in its upgrade believes a leap of the clocks

Kind: lost data. Status: fixed. Found by: a tester of the fixes for clocks.

**How it showed.** 0.2.0 was stopped and all clocks leapt a year. The new build was started on one node, and restarted before a peer was up. A version with 30 days of `COMPLIANCE` left could then be deleted.

**Cause.** [A first count](leaping-clocks-destroy-data.md#the-upgrade) begins at the last write to `state_dir`. The first process wrote there, but had no count to save until it heard a peer. The second took that write for one of 0.2.0.

**Fix.** Below feature level 3, a node with no count makes one as it starts, and saves it before it goes on (`Node::load_time_count`).

**Where else it was sought.** A node that has lost `state_dir` at that level had the same gap. It now saves a count from the oldest bucket's date.

**Test.** `a_node_that_is_upgraded_into_a_leap_waits_though_it_restarts_before_it_hears_a_clock`, which fails without the save. The tester's script now passes.

**Cost.** One small save at the first start; not timed.

**What is left.** A node with no saved map saves one before it enrols, and the count after. The gap stays open for that moment, or if the count cannot be saved while the map can.
