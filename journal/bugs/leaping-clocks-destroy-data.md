# Leaping clocks destroy objects, uploads and locked versions

Kind: lost data. Status: partly fixed. Found by: the review of commit fa590a3d.

## How it showed

Most clocks leapt a year ahead. A version under `COMPLIANCE` could be deleted, and the next sweep aborted new uploads. Objects expired too, if a disk reopened, a node restarted, a small leap had come first, or a node had once started with its clock ahead.

## Cause

Only the lifecycle pass had a guard. It began anew with each opening of a disk, from that node's own clock, never followed the clocks down, and after a day believed whatever they showed by then.

## Fix

[One count of the time](../one-source-of-time.md) for each node, saved in `state_dir`. Only it makes a `TrustedTime`, by which expiry, aborts and locks now judge.

The other readers of the clocks were gone through. They give dates and ballots, end a node's maintenance, or end an access key, and destroy nothing.

## Test

`versions/lifecycle/leaps.rs` checks an object, an upload and a lock after a restart of all nodes, a lost folder, a second leap, and a start ahead. Each must fail without `Rule::ExpiryWaitsOutLeaps`.
The unit tests of `node/calendar.rs` add many small steps.

## Cost

- Each node makes four small calls and saves one small file a minute. Gets and puts make no more calls.
- For a day after most nodes were off for over 15 minutes, expiry and the ends of retentions are late by that long. Below feature level 3, the same goes for any one node that was off.

## What is left

- A leap that lasts a day is believed. `known_issue_a_leap_that_lasts_over_a_day_ends_a_lock`
- A node with no count that hears of none believes the clocks. Below level 3 it cannot ask, so that includes each node's first start after the upgrade. `known_issue_nodes_with_no_count_believe_a_leap`
- If most nodes began their counts in that way, one with a good count takes itself to have been off, and follows them. A tester of clocks found this. `known_issue_nodes_with_no_count_overrule_one_that_has_a_count`
- [Clocks that leap back](clocks-that-leap-back.md).
