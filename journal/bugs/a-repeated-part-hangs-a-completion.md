# A part that is sent again makes a completion hang, for minutes if it is large

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** With no fault, a part was sent again while its upload of 120 MiB was completed. The completion got 503 after 30 s, and held its key's queue meanwhile.

**Cause.** The claim names exact versions of the parts. Replicas said `Missing` of the one that was replaced, as they do after a passing failure, and the commit was tried again until a deadline that grows with the size.

**Fix.** A replica that has a higher version of a part says `Replaced`, and the commit stops if no quorum is left. One member may have accepted the claim, so the proposer withdraws it: a tombstone one step above its ballot, and a confirmation that no rival can have read it.
The completion then looks the parts up again without leaving the queue. With the same ETags it goes on, and otherwise it answers `InvalidPart`. A change of tags whose object has been replaced stops in the same way.

**Test.** `a_completion_goes_on_with_a_repeated_part_and_is_refused_for_a_changed_one`.

**Cost.** A new refusal between nodes, and one more claim for each such race. If the partition changes epoch during the withdrawal, the completion gets 503 at once, and its repeat works (reasoned).

Attacked: only read. No way was found for a withdrawn claim to take effect. The model now has the withdrawal, and goes wrong without `Rule::Withdrawals` or `Rule::ConfirmedWithdrawals`.
