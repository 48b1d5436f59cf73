# Clocks that leap back destroy objects, uploads and default locks

Kind: lost data. Status: fixed. Found by: a tester of clocks.

## How it showed

Two of three clocks went back two years for three seconds. The client and its node were right. An object that was put then expired after two of its 365 days, an upload was aborted, and a version with a default retention of a year could be deleted.
In another run an old object was overwritten during the leap, and left the trash after one of its ten days. 0.2.0 does the same.

## Cause

[The count of the time](../one-source-of-time.md) guarded only the later end of an age. The earlier end, a date, was the bare median of the clocks. A disk judged by the same median whether a version had come late.

## Fix

When most clocks go over 15 minutes back, a node remembers for a day the time that they have left. If its own clock has stayed with that time, it [gives no date](the-last-wrong-clock-decides-dates.md) to objects, markers and uploads. Its disks judge lateness by it in any case, as that can only make expiry late.

If the node's own clock went back too, [no date is right](#all-clocks-go-back). It shows the clocks' date, and stores how far that may lag (`Lag` in `extension.rs`). Expiry and the removal of uploads count from the date plus the lag, which is never early in either run.
The lag is part of the entry, so repairs and moves keep it. It is written from feature level 3 on. A default retention is wrong if it is too long as well, so a write that needs one gets 503.

The other readers of the clocks were gone through. None gives a date from which an object, upload or lock ages.

## Test

In `versions/lifecycle/leaps.rs`, the scenes whose names end in `clocks_leap_back` failed before the fix. That of the default lock had a put succeed during the leap, and now demands the 503. Another checks the dates after a restart into a leap, and after clocks that were ahead are put right.

## Cost

No call. A put takes one short lock on its node and one on each replica; that was not timed. For a day after clocks that were far ahead are put right, what goes into the trash may stay there too long.
What is written during that day expires late, by up to the leap and an eighth, and `x-amz-expiration` does not show it. It takes up to four more bytes in the index. Puts that need a default retention fail for that day, unless they bring their own.

## All clocks go back

In both runs all clocks show T, step two years back, and a put comes. In the first they were right before the step, and in the second they are right after it. Every clock and message is the same.
The date must be T in the first, and two years less in the second, where T would also lock a version for two years too long. Nobody else has checked this argument yet.

| Other ways | Result |
|---|---|
| Date by the remembered time | `a_node_with_a_right_clock_gives_no_wrong_date_when_the_others_go_back`, which has the second run, fails. |
| Refuse every put | The same scene fails: with every clock right, no node takes a put for a day. |
| Record the span of such dates in the map | Not built. The record could come after the put, or be lost with the registry. |
| Use the date mark for the lag | Not built. All new objects of a disk can have that mark, and would expire years late. |

## What is left

[Only an operator now moves the time](../only-an-operator-moves-the-time.md): every node refuses dates that are far behind the count, for as long as it takes, and `Lag` is gone. The scenes are in `versions/lifecycle/leaps_back.rs`. Before that, these were left:

- The clocks stay behind for over a day, and are then believed. `known_issue_a_leap_back_that_lasts_over_a_day_expires_a_new_object`. To remember the time that they left for good would make everything expire late, and refuse default retentions for ever, after clocks that were ahead are put right. As with [a leap ahead](leaping-clocks-destroy-data.md#what-is-left), only a word from outside could end that.
- They go back in steps of under 15 minutes, or stand still during an outage. Below feature level 3 no lag is stored. These have no test of their own.
