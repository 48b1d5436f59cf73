# All puts stop if the nodes start with clocks ahead that are then put right

Kind: errors. Status: open. Found by: a second reader of [the count of the time](../only-an-operator-moves-the-time.md), whose author had counted it as a cost.

**How it showed.** Three real nodes started with clocks eight hours ahead, as machines do whose hardware clocks keep local time. The clocks were then put right. Every put got 503 until `accept-time`, which at feature level 3 had to be run on each node.

**Cause.** The start is taken for the end of an outage, and the correction for a leap back into it. A real outage and a real leap look the same, and dates from those clocks would have objects expire early.

**What was done.** `deploy/cairn@.service` now starts after `time-sync.target`. That waits only where a service such as `chrony-wait` is enabled, and was not tried on a machine that boots.
It also helps against clocks that start behind: once those are put right, puts that need a default retention get 503 until `accept-time`.

**Test.** `known_issue_puts_stop_if_all_nodes_start_with_clocks_ahead_that_are_then_put_right`
