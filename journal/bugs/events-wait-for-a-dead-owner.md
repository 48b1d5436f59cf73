# Events wait for a dead owner, and nothing shows it

Kind: late, and unreported. Status: open. Found by: [a tester](../trying-to-break-the-flash-log.md), in three runs of three. It has no test yet.

The webhook hangs, two of three nodes restart in turn, and the third dies. 125 to 151 events had not come 50 s after the webhook's return, while the backlog and the lag were 0.
None is lost, as the floor stands until the owner's seat is filled.

The likely cause is that a stand-in has only the notes in its memory, and never searches its index (`note_found` in `feed/src/tap.rs`).
The simulator demands every event only once all faults are lifted, so it cannot see a wait for a node that stays away.
