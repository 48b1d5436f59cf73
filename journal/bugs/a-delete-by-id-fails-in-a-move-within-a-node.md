# A delete by id fails in a move within a node while a member is cut off

Kind: errors. Status: open. Found by: the scene for [a clock that counted twice](one-clock-counts-twice-in-a-move.md).

**How it showed.** In the simulator a partition moved between two disks of one node, whose round was kept from ending. The third member was cut off. A delete of a locked version got 503 after 20 s, where the refusal for its lock was due.

**Cause.** It waits for answers to `Unfinished`. The joining disk cannot rule out a failed put until it has compared with every peer, and one is cut off. This is a case of [a wider bug](a-node-dies-during-a-move.md): any move will do, and the errors outlast it. No fix was tried.

**Test.** `known_issue_a_delete_by_id_fails_in_a_move_within_a_node_while_a_member_is_cut_off`
