# After an outage, a node with a right clock dates new objects too early

Kind: lost data. Status: fixed. Found by: a tester of the core.

**How it showed.** All nodes were off for three days, and two of three came back with clocks far behind. A put through the third was dated three days early, and expired that much too soon.

**Cause.** The node dated by [the time that the others had left](clocks-that-leap-back.md). That time is saved, and stands still while the node is off.

**Fix.** [Such a node now gives no date](the-last-wrong-clock-decides-dates.md). That change was made for another bug, and mended this one.
The same time also told a disk when a version had come late, so what a node with a wrong clock put in the trash left it early. A disk now takes the later of that time and its own clock.

**Test.** `a_time_that_was_saved_before_an_outage_dates_no_put` and `a_time_that_was_saved_before_an_outage_does_not_age_the_trash`.

**Cost.** No call. If a node's clock is ahead while most others have leapt back, the trash may stay too long.

**What is left.** Clocks that come back showing the time at which they were switched off [have not leapt, for all that a node can see](clocks-that-leap-back.md#what-is-left).
