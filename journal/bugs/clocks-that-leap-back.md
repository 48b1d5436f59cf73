# Clocks that leap back destroy objects, uploads and default locks

Kind: lost data. Status: partly fixed. Found by: a tester of clocks.

## How it showed

Two of three clocks went back two years for three seconds. The client and its node were right. An object that was put then expired after two of its 365 days, an upload was aborted, and a version with a default retention of a year could be deleted.
In another run an old object was overwritten during the leap, and left the trash after one of its ten days. 0.2.0 does the same.

## Cause

[The count of the time](../one-source-of-time.md) guarded only the later end of an age. The earlier end, a date, was the bare median of the clocks. A disk judged by the same median whether a version had come late.

## Fix

When most clocks go over 15 minutes back, a node remembers for a day the time that they have left. If its own clock has stayed with that time, it dates objects, markers and uploads by it. Its disks judge lateness by it in any case, as that can only make expiry late.

It only replaces the reading of the clocks. A date still follows its key's last one, so it adds no false 304, and no wait that right clocks would not have.

To date by the remembered time whatever the node's own clock says was not built. Clocks that had been ahead and were put right would then date a day's puts ahead, and nobody can shorten a `COMPLIANCE` retention.

The other readers of the clocks were gone through. None gives a date from which an object, upload or lock ages.

## Test

In `versions/lifecycle/leaps.rs`, the five scenes whose names end in `clocks_leap_back` failed before the fix. Another checks the dates after a restart into a leap, and after clocks that were ahead are put right.

## Cost

No call. A put takes one short lock on its node and one on each replica; that was not timed. For a day after clocks that were far ahead are put right, what goes into the trash may stay there too long.

## What is left

- The node's own clock goes back with the others. That looks like clocks being put right. Such a node refuses the signed headers of a client whose clock is right. `known_issue_all_clocks_leap_back_and_*`
- Most clocks stay behind for over a day, or go back in steps of under 15 minutes. These have no test of their own.
