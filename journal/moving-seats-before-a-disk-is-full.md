# Moving seats before a disk is full

Placement evens out the number of partitions, and not their bytes. A disk gave up a seat only once it had [missed writes for lack of room](bugs/too-full-to-catch-up.md),
and until that move ended, those keys failed if one more node was away. An earlier study proposed acting at 93%.

Now a disk that reports over 93% gives one seat at a time to a disk that would stay within 90%. Balancing and swaps fill no disk beyond 90%, so seats do not come back.
If every disk is that full, nothing moves.

In `crates/map/tests/placement/filling.rs`, the average disk is 75% full, and one partition in 30 is 20 times as large as the rest. Over 100% means that the disk would have refused writes.

| Nodes of 12 disks | Fullest disk before | After | Moves, as a share of all seats |
|---|--:|--:|--:|
| 12 | 105% | 93% | 130, 0.5% |
| 150 in ten zones | 151% | 93% | 5,054, 2.6%, with the swaps that keep [triples](sharing-node-triples.md) at 1% |
| 1,000 | 133% | 93% | 16,376, 1.0% |

## What was tried

The hard case is one partition that fills 94% of a disk by itself, among nine disks. The planner does not know the size of any one partition.

| | That case | Moves at 150 nodes |
|---|---|--:|
| Move the seat that has been still for longest, to the emptiest disk | never ends | 4,609 |
| Instead the seat that was least often moved for this reason, which the controller counts | never ends | 4,587 |
| And balancing leaves out disks without room. It had counted on them, and so left the others uneven in a new way each time | 2,138 moves | 7,548 |
| The same, but with the first order of seats | failed the test | |
| **And the seat goes to the disk that is most due one**, so that balancing need not pass another on | 1,284 moves | 5,054 |

A disk that has already missed writes is left to the older rule, which moves the partitions that it is behind in. When both rules applied to it, it gave away many small seats
with no pause, and four scenes about the pause between tries saw no further try. Those seats may be room enough to catch up, so that is worth another look.

An old scene, `steady_deletes_leave_a_pause_between_the_tries`, found another fault. A disk that a cancelled move had filled for a moment gave away six seats on the strength of one
outdated report, and got seats back within a second. Now a disk gives none while it joins a partition, nor for three reporting periods after its partitions have changed.
At first the next seat then waited for the next routine plan, ten periods later, and `seats_seldom_move_when_no_disk_has_room_for_what_a_full_one_has_missed` still saw moves after 40 s. The end of the wait now calls for a plan.

## What is left

A disk can still fill: if writes outrun the moves, if no disk that may take its seats is under 90%, or if one partition outgrows it. So the known issue stays.
A new controller forgets the counts, which can cost further moves.
