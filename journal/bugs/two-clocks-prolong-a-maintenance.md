# With two clocks in reach, a wrong one prolongs a maintenance

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** It was found by reading. In scenes, a maintenance of 8 s was set for a day, or did not end.

**Cause.** Its end is dated by the later of two clocks, and judged by the earlier.

**Fix.** The command is refused if the clocks are evenly split by over a minute. To take the earlier instead could end it at once, in silence. A controller that reaches one peer of many [resigns](a-cut-off-controller-keeps-its-lease.md).

**Where else.** If only two nodes run, a slow clock still delays the end until a third is back. No absent node could be rebuilt before then. A node that reaches no other goes by its own clock, as before; `status` shows the end that it chose.

**Test.** `a_maintenance_is_not_dated_by_two_clocks_that_disagree` and `a_maintenance_ends_though_the_controller_reaches_only_a_clock_that_is_behind`.

**Cost.** An operator may have to put a clock right first.
