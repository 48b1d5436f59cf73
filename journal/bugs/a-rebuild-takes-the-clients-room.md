# A rebuild with too little room goes past 95%, and puts are refused

Kind: hang or crash. Status: fixed. Found by: a test in the simulator.

## How it showed

`with_no_room_to_rebuild_the_cluster_keeps_serving_and_says_so` failed on seed 17, after an unrelated change had moved its timing. A put got `Full`.

## Cause

The documents and the planner let a rebuild fill disks to 95%. But the planner only estimates, and the disk itself took copies up to 96%. Puts stop at 98%. That left room for about 17 new objects in the scene, and its clients made 18.

With the limit mended, seed 6 showed a second fault. A cancelled move bars its disk from that partition until it has handed over. The status then named that one partition, and said nothing of the room that the others lacked.

## Fix

A disk takes no copies of a new partition beyond 95%, and the planner rounds a disk's fill up, so that it starts no move that is then refused. When partitions lack room and others lack a disk, the status speaks of room.

## Test

That scene, unchanged, and `a_cancelled_move_does_not_hide_that_room_is_lacking`. Clients that create enough objects still get `Full` at 98%, so an unlucky seed could too.

`steady_deletes_leave_a_pause_between_the_tries` counted every move as a try to relieve the full disk. On one seed, that disk now rightly gets two small partitions in exchange. The test no longer counts the first move of a partition onto it after it has caught up; its limit is the same. A second reader agreed that the old count was wrong, asked for that narrow form, and found the rounding. Its test is `the_fill_of_a_disk_is_rounded_up`.

## Cost

Where room is lacking, 1% of each disk goes to new objects and not to third copies. Losing a tenth of the disks at 85% gives 94.4%, so the slack for uneven partitions falls from 1.6 points to 0.6.
Drains and balancing start no move onto a disk that is over 94% full. When partitions lack room and others lack a disk, the status counts only the first.
