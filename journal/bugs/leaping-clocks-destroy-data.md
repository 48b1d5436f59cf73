# Leaping clocks destroy objects, uploads and locked versions

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

Most clocks leapt a year ahead. A version under `COMPLIANCE` could be deleted, and the next sweep aborted new uploads. Objects expired too, if a disk reopened, a node restarted, a small leap had come first, or a node had once started with its clock ahead.

## Cause

Only the lifecycle pass had a guard. It began anew with each opening of a disk, from that node's own clock, never followed the clocks down, and after a day believed whatever they showed by then.

## Fix

[One count of the time](../one-source-of-time.md) for each node, saved in `state_dir`. Only it makes a `TrustedTime`, by which expiry, aborts and locks now judge.

The other readers of the clocks were gone through. They give dates and ballots, end a node's maintenance, or end an access key, and destroy nothing.

## Test

`versions/lifecycle/leaps.rs` checks an object, an upload and a lock after a restart of all nodes, a lost folder, a second leap, and a start ahead. Each must fail without `Rule::ExpiryByTheCount`.
The unit tests of `node/calendar.rs` add many small steps.

## Cost

- Each node makes four small calls and saves one small file a minute. Gets and puts make no more calls.
- For a day after most nodes were off for over 15 minutes, expiry and the ends of retentions are late by that long. Below feature level 3, the same goes for any one node that was off.

## Lost counts

Nodes that had all lost their counts believed a leap at once. A node with a good count then took itself to have been off, and followed them; a tester of clocks found that.

- A node that hears of no count now begins its own at the date of the [oldest](a-bucket-made-in-a-leap-vouches-for-it.md) bucket, and waits out the rest as a leap. It costs a day of late expiry and late ends of retentions after every `state_dir` is lost. `nodes_with_no_count_do_not_believe_a_leap`
- A count ends another node's wait only once it is a day old. So in a cluster's first day, a node that was long off waits by itself. The saved count and the reply to `TimeLimit` each gained a field. `nodes_with_no_count_do_not_overrule_one_that_has_a_count`

## The upgrade

0.2.0 saves no count, so nodes that were upgraded into a leap believed it. Their first count now begins at the later of the oldest bucket's date and the last write to `state_dir`, by its files' times.
0.2.0 believed its clocks until then anyway. `nodes_with_no_count_do_not_believe_a_leap_during_the_upgrade`, and `the_last_write_is_that_of_an_earlier_process`.

The bucket's date alone would do, but nearly every upgrade would then stop expiry for a day. Now only a node that had saved nothing for over 15 minutes is late, by that long and for a day, and its log warns of a leap.

## What is left

Nothing. [Only an operator now moves the time](../only-an-operator-moves-the-time.md), which closed all that follows and replaced the day's wait and the oldest bucket's date. The tests below pass under names without `known_issue`.

**A leap that lasts a day is believed.** `known_issue_a_leap_that_lasts_over_a_day_ends_a_lock`

In both runs the clocks show T, a version is retained until T plus 50 minutes, and the clocks then step a year ahead and stay there. In the first they were right before the step. In the second they had been a year behind, and are right after it.
Every clock and message is the same. A delete two days later must be refused in the first and allowed in the second. Only an error is right in both, and it would have to last for the whole year, with no expiry meanwhile. An outage of a year looks like the second run too.
Never believing a leap was tried. It keeps the version, and fails the five scenes which demand that a lasting time is believed in the end.
So with any finite wait, a leap that outlasts it is believed, and with none, a cluster that was off for a year keeps everything a year too long for good.
Only a word from outside tells the runs apart. Left to try: a command for that word, in place of the day. Every outage of over 15 minutes would then need it.

**A first count can begin in a leap,** on nodes that know no bucket yet. If the registry is lost with every `state_dir`, they start from their disks' copies of the map, so it takes copies from before the first bucket.
`known_issue_nodes_believe_a_leap_if_they_start_from_a_copy_of_the_map_with_no_bucket` shows it, and passes with later copies. Left to try: begin such a count anew once the disks have told of their buckets.
The same holds if no bucket has a date, as one that was revived may lack it: `known_issue_nodes_with_no_count_and_no_dated_bucket_believe_a_leap`. Left to try: take such a bucket for a very old one.
Nodes that still run 0.2.0 believe any leap.

See also [clocks that leap back](clocks-that-leap-back.md).
