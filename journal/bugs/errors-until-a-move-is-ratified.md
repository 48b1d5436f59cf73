# A partition gives errors with one node away while a move is not ratified

Kind: hang or crash. Status: open.

## How it showed

In a scene: a move ends, its end cannot be ratified, and one of the two members that stayed goes away. Gets fail, though three disks have the key. No answer is wrong.

## Cause

Another history may have ended the move the other way, so only the two that stayed make a quorum. Likewise, a joining disk takes no part until the start of its move is ratified.

## Attempts

[No move now starts](unratified-moves-block-catching-up.md) without a majority, which leaves the moves that are under way when it is lost. To count the third disk would let two histories each have a quorum. A cure needs the end of a move
to be ratified before it takes effect, in two steps. That was not tried.

## Test

`known_issue_a_move_that_is_not_ratified_gives_errors_with_one_member_away`, in `crates/sim/tests/cluster/no_majority.rs`.
