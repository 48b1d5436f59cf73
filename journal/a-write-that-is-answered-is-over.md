# A write that is answered is over

## The problem

A put that failed could undo a later put or delete that had been acknowledged, with no fault at all. The failed put had reached one disk. The next writer asked the
other two, chose the same counter, and a random number decided. A review saw about 2% of deletes revert on full disks, and 11 of 20,000 ordinary simulated runs had it.

All 11 passed. The model and the simulator both held that a write without an acknowledgement may take effect at any later time. That is linearizability
as the textbooks have it, and not what a client who got a 503 expects. Both now treat an error as an answer.

## Options

| | |
|---|---|
| Take the counter from the clock | The review measured 1 bad run in 20,000 where there had been 11. It rests on clocks. |
| Voters promise a counter, and refuse a lower one | Right, but writers of a busy key outbid each other with no bound. Reasoned only. |
| Each voter hands out the key's next counter | No clock at all, but it needs exact state for each key, and one round trip only while both voters agree. Reasoned only. |
| **Voters remember the highest counter, and never refuse** | Chosen. |

A write has only to exceed those that were answered before it began, and the first round trip finds all of them. So the second, if it is needed, merely
tells a quorum the result and cannot lose. A hundred puts of one key at the same instant all succeed within two round trips each. The clock is only the first guess: in
the simulated rebuild under load, 79 of 64,600 writes needed the second.

Counters are kept in 4,096 slots for each disk, chosen by the key's hash. One for the whole disk would have cost a second round trip whenever any two keys were written in the same millisecond.

Without the rule, the model finds the fault with a delete, a put and one failure, and so do both scenes in `answered_writes.rs`, in which the failed writer's clock is an hour ahead.

## What went wrong on the way

A counter near the clock takes six bytes in the index where it had taken one. It was first stored as a difference from the object's time only in the index's most compact form of entry.
The scene of a rebuild with no room then failed on 3 of 24 seeds, against none of 60 before: entries were larger, the disks reached 85% with 768 objects instead of 800, and the rebuild fitted.
Now every object's entry is as small as it was, and only tombstones are five bytes longer. That scene has little margin: it relies on its filling overshooting 85%.
