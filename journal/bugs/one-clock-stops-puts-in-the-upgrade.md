# Below feature level 3, one clock that is ahead and one node away stop all puts

Kind: errors. Status: open. Found by: a tester of the fixes for clocks.

**How it showed.** Of three nodes one had a clock an hour ahead, and another was stopped, as `safe-to-stop` allowed. Every put through the third got 503, though it had kept time. `status` did not name the clock.

**Cause.** [The earlier of two clocks](one-of-two-clocks-locks-for-years.md) gives the date only if the other node's count denies the later. Counts cannot be asked for below level 3. 0.2.0 took the later clock, and so dated in the future.

**Why an error.** In one run the peer's clock leaps an hour ahead. In the other this machine is suspended for an hour, with both its clocks. With no word of the peer's count the node sees the same, and no date is right in both.

**Remedy.** Check the clocks before an upgrade. Put the wrong one right, or start the third node; the log says so.

**Test.** `known_issue_during_the_upgrade_one_of_two_clocks_that_leaps_ahead_stops_puts`
