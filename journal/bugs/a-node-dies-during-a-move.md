# Conditional writes fail if one node dies during a drain or after a disk is added

Kind: errors. Status: open. Found by: a tester of the promises.

**How it showed.** With default timers and no load, one of four nodes was killed during a drain. 22 to 33 of 64 conditional writes, changes of tags and deletes by id then got 503, at 6, 20, 40 and 65 s, also with nothing left moving. After a disk was added it was 13 to 21. Plain gets and puts worked, and `status` did not name it. None failed if the moves ended first.
During the moves `safe-to-stop` agreed, and after SIGTERM 4 to 16 of 64 failed. `declare-lost` ends it. `give-up` does not, where no disk can take the seats. 0.2.0 has it too.

**Cause.** A disk that joins a partition can rule out a failed put only once it has compared with every peer, the dead one too (`replica/unfinished.rs`). The move ends all the same, and the member that could tell leaves. `Search::is_conclusive` then never has a quorum. No fix was tried.

**Test.** `known_issue_conditional_puts_fail_if_a_member_dies_during_a_drain`. The same scene passes if the member dies after the move.
