# A partition gives errors with one node away while a move is not ratified

Kind: hang or crash. Status: partly fixed. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

In a scene: a move ends, its end cannot be ratified, and one of the two members that stayed goes away. Gets fail, though three disks have the key. No answer is wrong.

## Cause

Another history may have ended the move the other way, so only the two that stayed make a quorum. Likewise, a joining disk takes no part until the start of its move is ratified.

## Fix

- [No move starts](unratified-moves-block-catching-up.md) without a majority.
- Those that were under way went on to their ends all the same, and each left its partition in need of both members for as long as the majority was away. Now a joining disk copies, but does not
  record its round, while the leaving member still serves and most nodes seem to be away (`await_a_majority`, in `upkeep/anti_entropy/round.rs`). So the partition keeps four disks, and can do without any one.
- A get, a reservation or a commit that had begun before the ratification waited for a silent member until it timed out, even if the ratification came 2 ms later. Now each looks at the map while it waits, as a streamed put does.
- Gets are answered by [one member](../one-copy-stays-readable.md), if the registry is up. Three things kept them from it. A read could turn to the newcomer, which has settled nothing: it now prefers a member that stayed.
  The last writes had not settled: the member now [asks who acknowledged them](a-survivor-that-is-alone.md#fix). And a read asked only once whether its version had settled: it now asks five times in one `quorum_timeout`.

None of this changes who makes a quorum.

## What is left

Writes, and with the registry down gets too, after a move that starts or ends in the few seconds before half of the nodes are seen to be away, or just before the registry goes. To count the third disk would let two histories each have a quorum.
That was tried. The failing scene passed, and `a_move_that_is_finished_in_one_history_and_abandoned_in_another_makes_no_two_quorums` gave an old value on 24 seeds of 24.
Two cures were worked out, and neither was built, as each changes the rules for two histories and neither is simple:

- End a move in two steps. Once the first is proposed it must stand, though today a lost disk or a doubt cancels a move at once.
- Keep the disk that left in the quorums until the end is ratified. It has no marks by then, so a restored one would be believed, and a write that reached it late could outlast its hand-over.

No cure can do without the disk that left. Say A and B stay, C has left, D has joined, and A is away. In another history the move was cancelled, and A and C took a write.
B and D see the same in both cases, so not even a get may rest on them alone.

That suggests a third cure, also not built. Count D as soon as the nodes of C and of one member that stayed have vowed to the end of the move. No other history can then find two of the previous three.
C would be asked for its vow only, and not for its keys. But the registry may be away, so each request would have to carry those vows, and the model of two histories would have to be checked with that.
Nor would it cure the scene, in which no vow gets through.

So a write on B and D alone must fail: in a run that looks the same to them, a restored registry has A and C go on without it. A cure that also hears C is not ruled out, and is still not built.

## Test

In `crates/sim/tests/cluster/no_majority.rs`: `a_drain_does_not_end_without_a_majority_so_its_partition_can_do_without_a_member`, `a_get_or_a_commit_that_is_under_way_goes_on_once_the_end_of_a_move_is_ratified`,
`a_move_that_is_not_ratified_leaves_settled_keys_readable_with_one_member_away`, `a_move_that_is_not_ratified_leaves_a_new_key_readable_with_one_member_away`,
and for what is left `known_issue_a_move_that_is_not_ratified_fails_writes_with_one_member_away`.

## Cost

A drain does not end while half of the nodes are away. The disk that left could not have forgotten its keys before they were back anyway.

Attacked: in two more scenes, which held. They are `a_streamed_or_conditional_write_that_is_under_way_outlasts_a_ratification` and `a_drain_that_waits_for_a_majority_loses_nothing_if_a_disk_is_destroyed_meanwhile`.
