# Events wait for a dead owner, and nothing shows it

Kind: late, and unreported. Status: fixed. Found by: [a tester](../trying-to-break-the-flash-log.md), in three runs of three.

The webhook hangs, two of three nodes restart in turn, and the third dies. 125 to 151 events had not come 50 s after the webhook's return, while the backlog and the lag were 0.
None is lost, as the floor stands until the owner's seat is filled.

A stand-in had only the notes in its memory, and never searched its index.
The simulator demands every event only once all faults are lifted, so it cannot see a wait for a node that stays away.

**Fix.** A stand-in that began to take notes less than two minutes before searches its index once. The test is `a_stand_in_that_has_only_just_started_finds_it_in_its_index`. It was not run without the fix, and the tester's own steps were not run again.

**Cost.** It repeats those partitions' events since the floor. To have every stand-in search would cost each disk a pass over its index whenever one node is away.

**What is left.** A stand-in that has long been running keeps 12 s of notes. What an owner had for longer, as when it could neither send nor spool, still waits for its seat to be filled.
