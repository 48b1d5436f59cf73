# A failed put that shows late has the version beneath it deleted at once

Kind: lost data. Status: fixed from feature level 3 on. Found by: the review of commit fa590a3d.

## How it showed

A put got 503, and its one disk was away for 23 days. With a trash of 20 days, the acknowledged version was destroyed a day after it was last read as current.

## Cause

A version's days counted from the date of the one above it. A failed put covers nothing until a second disk has it.

## Fix

A disk notes what reaches it on a later day than that of its date (`replica/arrivals.rs`). An expiry asks the members, and needs two that have had the upper version for all the days. [The options](../when-a-version-stops-being-current.md).
The note is made where commits, copies and hand-overs meet, so it also covers a delete marker, and a claim that is finished late.

## Test

`the_days_beneath_a_failed_put_count_from_when_it_shows` restarts the members in between, and must fail without `Rule::NoncurrentSinceShown`. `one_rebuilt_member_does_not_make_the_days_begin_again` checks the other side.

## Cost

- Three small calls for each claim that deletes old versions.
- A late copy into a bucket with versions looks up its key once more, and now and then logs a note of under 1 KiB, with no flush of its own.
- If two of a partition's three disks are replaced, its trash is kept for its full days from the second. Versions dated near a late one can be late too.

## What is left

Nothing is known of what arrived below level 3, or was noted in a leaf of the index that is lost. The note is made before the bytes are copied, so a copy that runs past midnight counts from the day on which it began.
