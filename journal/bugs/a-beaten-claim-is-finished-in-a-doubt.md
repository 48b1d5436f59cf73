# A claim that had lost is finished in a doubt, and replaces the write that had won

Kind: lost data. Status: fixed. Found by: `cluster` seed 391497444122825, at commit cd6af83a.

**How it showed.** Two puts were made on the same condition. The claim of the first reached one disk, and its client hung up. The second was acknowledged. Two members were then restored to between the two, and the partition came into doubt.
A sweep found the first claim and finished it. After `accept-survivors` the first value was served.

**Cause.** Both writes have the same version but for its birth, and whoever finishes a claim gives it a new birth. So the loser outranked the winner.
In the seed no copy of the winner was left, and I first took the failure for the oracle's, which saw a holder of that version where there was none. But a scene shows the loss: if a disk with the winner returns before the acceptance, its write is dropped.

**Fix.** A claim from before a doubt is not finished until that is accepted, also by its own proposer. That was already so for a claim below a forgotten floor.
No wait can form a circle: in a doubt nothing is sealed, and hand-overs make no claims.

| Other ways | Why not |
|---|---|
| Finish it with its old birth | Two claims of one epoch would give two values the very same version. |
| Drop it | Its commit may lie on one member, and be read while a later conditional write takes the same step. |
| Make it void | That outranks the winner too. |

**Test.** `a_beaten_claim_is_not_finished_while_its_lost_rival_may_return` served the loser on two seeds of four without the fix. The oracle is unchanged.

**Cost.** Until the acceptance, a key with such a claim refuses multipart uploads with `PossiblyStale`, as it already refused conditional writes. A plain put works, and in a bucket without versions ends that.
