# After clocks that were long ahead are put right, a node that is still ahead gives wrong dates

Kind: wrong answer. Status: open. Found by: a tester of the fix for clocks that leap back.

**How it showed.** All clocks had been two years ahead since the cluster began, and two of three were put right. A put through the third was dated two years ahead, and so was the end of its default retention.

**Cause.** [That fix](clocks-that-leap-back.md) lets a node overrule clocks that go back while its own does not, for a day. A correction looks the same. 0.2.0 did not have this bug.

**Attempts.** None. The fix stays, as the bug that it mends destroys data. To refuse a put with a default lock while the clocks disagree may be enough.

**Test.** None yet.
