# A large completion on tight disks, just after a node has died, leaves every put and the abort with 507

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

An upload of 60% of a disk was completed just after one of three nodes had died. The completion, the abort and every later put got 507, for good.

## Cause

A link counts its chunks again until the parts are deleted, so the completion's claim took the disks beyond their capacity. With a member behind,
the next write had first to write the disk's vow. That was a new key, and was refused. So the parts could never be deleted.

## Fix

A disk's own few records (its stamp, vow, catalog and floor) are never refused for lack of room: `Handle::delete_when_full`.

Shared chunks still count up to three times while a completion runs, so on small or nearly full disks other puts can get 507 for that moment.

## Test

`a_completion_that_takes_the_disks_beyond_their_capacity_while_a_member_is_away_ends` (`sim/tests/cluster`).

## Cost

None. The map bounds the number of those records.

Attacked: only read. Nothing was found.
