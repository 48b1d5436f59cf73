# The cluster's oracle lets pass more than the three limits allow

Kind: checks. Status: partly fixed.

## How it showed

A reading of the oracle found [thirteen excuses](../reading-the-oracles.md#what-the-clusters-oracle-excuses-beyond-the-three-limits), whose numbers are used here. Each was then switched off in turn, on 131,108 runs.
Two, 4 and 8, were seen to hide lost data, and 12 hid [an error that lasted for ever](rotten-failed-put-after-a-power-cut.md).

## Cause

Each was added to let a run pass in which Cairn seemed unable to do better.

## Fix

| | Now |
|---|---|
| 1 | Removed, with [the restored registry's](a-restored-registry-is-believed.md) fix. |
| 3 | Removed. A damaged entry on a member is a record of the write, whether or not that member has been away. |
| 4 | Narrowed. A disk that is reported as failed holds the write for as long as an autopsy finds it there. One that its node found blank is still excused. |
| 7 | Narrowed. An autopsy lists the keys beyond a lost leaf, so their erasure is checked. Damaged entries, salvaged values and drives that do not open are still not. |
| 8 | Narrowed. Two members must have had the copy, so [no single loss takes the last](erasing-on-one-members-word.md). They need not have had it at the same time, and a member whose log is cut short by rot is still believed. |
| 12 | Narrowed. Only the drives that have had a seat for the key count as harmed. Two members that were declared lost excuse nothing. |

The check of marks has also lost its excuse for a conditional write whose tombstone was dropped first.

Two fixes have each brought a new, narrow one: `had_lapsed_when_passed_over` in `last_copy.rs`, and a rolled-back disk that shows nothing yet in `versions.rs`.

These are left as they were.

| | What it could hide | What to do |
|---|---|---|
| 2 | A false 404 or 412. Three runs needed it. | Keep only "a harmed drive may hide a write". |
| 5 | Lost data, after an operator's command. No run needed it. | Allow it only until the disk could have handed over. |
| 6 | A read that is taken back, after a limit has applied. No run needed it. | Have the write bind again once two members have it. |
| 9 | Lost data, where harmed drives count as having flushed anything. No run needed that part. | Count only flushes that were seen. |
| 10 | A lost record of an upload, as no answer names those. No run needed it. | Enter them in the history. |
| 11, 13 | Nothing, by reading, but for the writes to a removed bucket that has returned in doubt. | Compare those writes. |

Any doubt also passes once a rebuild has [lost a floor](accepting-after-a-forgotten-floor.md).

## Test

Every random run and every scene is judged by the narrower oracle. No test is expected to fail for what is left, as no run is known in which it hides a fault.

## Cost

A check of an erasure looks at a second member. Not timed.
