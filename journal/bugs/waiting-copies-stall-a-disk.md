# Copies that wait for a silent source make a healthy disk refuse every request

Kind: errors. Status: open. Found by: a fresh seed.

**How it showed.** In `swarm` seed 426391391922008 of e98f8915, a settled key got `Unavailable` for 30 s with two nodes away. The seed had been put down to a new demand of the oracle, but fails without that too.

**Cause.** A member that has missed a put is told to `Pull` it, by that put or by a read repair. One answer of its source was lost, no other member had that version, and so the copy waited for four `quorum_timeout`s. Four more pulls of that key waited for its turn.
Each kept its place in the disk's queue. A queue that is over an eighth full, and has finished no write lately, counts as stalled and refuses everything. So the disk, which was idle, gave no votes, and got no write that could have cleared it.

The seed's queue has 16 places. With the default of 128 MiB it takes 1,024 pulls that wait at once, and it ends when they time out. It was not seen on real processes. No answer is wrong.

**What is left.** All of it; no fix was tried. A pull should count towards a stall only while it waits for its own disk. To leave pulls out altogether would let them fill the connection to a disk that has really stalled.

**Test.** `known_issue_a_disk_counts_as_stalled_while_many_copies_wait_for_their_source`. Its control is `a_disk_votes_while_a_copy_waits_for_its_source`.
