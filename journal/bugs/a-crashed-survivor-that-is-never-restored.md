# A lone survivor that crashes serves nothing, even with `--never-restored`

Kind: errors. Status: by design. Found by: the review of commit fa590a3d.

**How it showed.** It was found by reading, and a scene shows it: two members are away, the third loses power, and gets fail. After a clean stop they work.

**Cause.** After a crash, [a restore would look the same](../a-survivor-that-crashes.md). That setting rules a restore out, but no use is made of it here.

**A fix that was taken out again,** as it [served an old value after two lost flushes](a-kept-vote-outlasts-a-lost-note.md). In such a cluster, a disk that has crashed opens with the votes that it had, if it has every flush that its node noted, and the peers that serve cannot stand in for it (`upkeep/disk/open/vote.rs`).
It records a stop and then its opening, so the map needs no new rule. A disk also saves what it has settled as soon as another falls silent.

That also ends the wait of [8 of 1,019 keys](../attacking-cold-starts-and-upgrades.md) after a power cut with one member dead and one behind: the third keeps its vote, and the second catches up from it.

**Why it is safe.** Nothing is acknowledged or shown until its flush is noted in `state_dir`. So a disk that has reached the noted count has lost nothing, unless the notes have gone back too. The operator's word rules out a restore, but not loss or rot.
So the notes say since which epoch they are whole. That begins anew if either file is missing or damaged, or a count is below the node's last report. It is saved with the counts, so a second crash cannot hide it. Marks that the disk already had stay.

**Not chosen.** Every disk of such a cluster could keep its vote. But the word may be false, and where a round is possible it costs little.

**Cost.** If the word is false, a machine that is restored to after its last report, while its peers are away, can serve old values. After a crash in such a cluster, a disk probes its peers before it opens, and so waits up to `peer_timeout` for one that is silent.
No request's path has changed. A disk that opened beside a peer, and loses that before its round, still waits. So does one that has not opened under this build before.

**Today** the disk waits for a peer, or until an operator declares its peers lost.

**Test.** `known_issue_a_survivor_that_is_never_restored_serves_nothing_after_a_crash` and `after_a_power_cut_with_one_member_behind_a_dead_one_must_be_declared_lost`.
