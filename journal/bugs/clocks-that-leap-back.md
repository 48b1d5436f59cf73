# Clocks that leap back destroy objects, uploads and default locks

Kind: lost data. Status: open. Found by: a tester of clocks.

## How it showed

Two of three clocks went back two years for three seconds. The client and its node were right. An object that was put then expired after two of its 365 days, an upload was aborted, and a version with a default retention of a year could be deleted.
In another run an old object was overwritten during the leap, and left the trash after one of its ten days. 0.2.0 does the same.

## Cause

[The count of the time](../one-source-of-time.md) guarded only the later end of an age. The earlier end, a date, was the bare median of the clocks. A disk judged by the same median whether a version had come late.
