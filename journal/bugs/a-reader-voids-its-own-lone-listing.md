# A reader's marks void its own listing from one member

Kind: errors. Status: partly fixed. Found by: the simulator, `cluster --versions always --seed 553863716436117` at 31f50de7.

**How it showed.** One node could not reach two others, drives took up to 100 ms, and the timeout was 500 ms. A listing of settled keys was `Unavailable` three times in a row.

**Cause.** One unreachable disk was a member of two partitions, of which one still had a quorum. A read there did not know its answer to be committed, and marked the disk as behind. The disk was well, and began a round 50 ms later. That begins an epoch in all its partitions, and voided the lone reads of the other one, which took up to 125 ms to confirm. Reads that ended with one member did not remember that their answer was committed, so the same keys caused marks again and again.

**Fix.** A node remembers a lone answer as committed once it is confirmed, which is when it may be shown. That costs no call; nothing was timed. It spares marks, but only those that any node spares which has read or written the version before.

**What is left.** A read with a quorum still marks the third member for a settled version that its node does not remember, so such a listing can still fail. To ask the holders first, as is done [for a joiner](../a-get-without-the-joiner.md), should end that. It was not tried, as those marks also guard against restores. To remember a member's word before it is confirmed was tried, and left out for the same reason.

**Test.** `a_version_that_one_member_has_served_gets_no_other_marked` fails without the fix. What is left has no test.
When the same change was first tried, it was switched on only for the seed's finale: the seed failed without it and passed with it, but only at the oracle's second try.
