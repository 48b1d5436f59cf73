# A disk that is too full to catch up gives errors with one node away

Kind: hang or crash. Status: partly fixed. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

In a scene: one member is full, and the other two take a put. One of those goes away, and gets of that key fail. No answer is wrong.

## Cause

A get shows a value only once two members have it, and the full disk has no room for the copy. It keeps 2% for such copies, which covers a few.

## Fix

Nothing ended that state but deletes, even where other disks had ample room. Now a disk that reports no room for what it has missed gives up a seat in which it is behind (`relieve`, in `map/src/placement/plan/relief.rs`).
One goes at a time, as its room may be enough for the rest. This is an ordinary move, so it changes no rule of the protocol.
A disk now also [gives up seats from 93%](../moving-seats-before-a-disk-is-full.md), before it has missed anything.

## What is left

The errors remain if a member goes away before that move has ended, or if no other disk can take the seat. Of four cures, the first was built and taken back.

| Cure | Why not |
|---|---|
| Show the one reachable copy | It may be a failed put. When that disk is away and the other is back, the value before returns. The failing get then worked, but on 24 seeds of 24 the oracle caught that old value in `a_get_does_not_show_a_failed_put_that_one_member_has_and_a_full_one_cannot_copy`. |
| The same, once both other members have settled a later seal | A former member may hand an older failed put to just one of them after that. Only partitions with tombstones are sealed, too. |
| Write back the version without its bytes | That replaces an acknowledged value by one that has a single copy. |
| Refuse such puts | One full disk would stop the writes of all its partitions. |

No change to gets alone can do. In that scene and in the failing one, the get hears the same: one member has the new value, and the full one has no room for it.
In one the put was acknowledged, so the value before is wrong. In the other it failed, so the new one may not be shown.

What would do is to tell the two members, durably and before the answer, that the write is committed. That is another flush for such puts, and a field in the index.

## Test

In `crates/sim/tests/cluster/full_disks.rs`: `a_disk_that_is_too_full_to_catch_up_gives_its_seat_to_one_that_has_room`, and for what is left
`known_issue_a_disk_that_is_too_full_to_catch_up_gives_errors_with_one_node_away`. For the planner, `a_full_disk_gives_up_one_seat_at_a_time_and_only_where_it_is_behind`.

## Cost

A partition is copied each time, and may be copied back once the disk has room for it.

Attacked: with a disk destroyed during such a move, nothing was lost (`what_a_full_disk_missed_outlives_a_disk_that_is_destroyed_while_its_seat_moves`).
But where the partition was larger than the planner's estimate, and fitted on no other disk, its move was begun and cancelled without end: 81 times in 40 s, each filling the disk that it went to.
Now the controller waits ten reporting periods before it tries a partition again, and twice as long each time, up to 256 times that (`seats_seldom_move_when_no_disk_has_room_for_what_a_full_one_has_missed`).
A second attack showed that room which appeared in such a pause went unused until its end, for up to 43 minutes. Now the pauses start afresh when a disk is added or returns,
or holds less than at any time since the tries began (`a_seat_that_fitted_nowhere_for_long_moves_soon_after_a_disk_is_added`, and `…_other_disks_are_emptied`).
That was first counted in percent, so small deletes went unnoticed, and now in bytes (`…_is_tried_again_soon_after_a_little_is_deleted`). The shortest pause is always kept, so steady deletes can cost
a try every ten reporting periods (`steady_deletes_leave_a_pause_between_the_tries`). A partition that shrinks while no disk's use falls still waits for the pause.

The first of those tests had passed by luck. The seat went to whichever disk had too few seats, however full, and not to the new one. It now goes to the one with most room.

A review found three faults in that change, which chose the lowest fill in percent. A small empty disk was preferred to a large one with more room, at every try (`a_full_disks_seat_goes_to_most_room_in_bytes_and_not_to_a_small_empty_disk`).
All full disks chose the same successor, which cancels all its moves if it runs out (`two_full_disks_do_not_both_count_on_the_room_of_the_emptiest`).
And it went through all disks once for each percentage: with 1,800 disks, three of them full and without a successor, one plan took 0.66 s. The planner now makes one pass, in which that took 0.10 s, and compares the bytes that are free for each move.

Attacked again, for tries that feed themselves: 200 s of overwrites, of puts and deletes in turn, or of deletes alone began at most four moves, against two with no client, and no request failed.
But a pause is counted from the start of a try. Where a try takes longer than ten reporting periods, the next follows at once for as long as some disk keeps reaching a new low. That was not staged.
