# A failed put appears if a member regains its vote during the hand-over

Kind: a wrong answer. Status: fixed. Found by: `cluster` seed 482643556413755, at commit 4390e18b.

**How it showed.** Two deletes of a versioned key failed, and left their markers on one disk, which then lost its seat. Deletes by id were acknowledged after that.
When the disk came back, one member was away and another had just restarted. It handed both markers over, and they became current.

**Cause.** A former member offers a write by a claim, which declines one that a later claim has passed over. The hand-over does not learn whether the claim wrote or declined.
So it asks the members again, and copies the write unless they show that it was passed over. That takes two voters, going by the route with which it began.
In that route the restarted member had no vote. It got it back while the claim waited, which ends no epoch. So the claim got through, the second look could tell nothing, and the write was copied.

**Fix.** Where a claim was needed, members that all lack the write get it directly only if they are a quorum of voters. Otherwise the next pass tries again, with a new route.
To have the claim say what it did was the other way. But it also skips a write that two members list, and the rule above holds whatever its reason.

**Test.** `nor_does_it_if_a_member_regains_its_vote_in_the_middle_of_the_hand_over`. Without the fix, a failed put covers a conditional one on every seed.
