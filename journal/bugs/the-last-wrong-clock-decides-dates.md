# After clocks that were long ahead are put right, a node that is still ahead gives wrong dates

Kind: wrong answer. Status: partly fixed. Found by: a tester of the fix for clocks that leap back.

**How it showed.** All clocks had been two years ahead since the cluster began, and two of three were put right. A put through the third was dated two years ahead, and so was the end of its default retention.

**Cause.** [That fix](clocks-that-leap-back.md) lets a node overrule clocks that go back while its own does not, for a day. A correction looks the same. 0.2.0 did not have this bug.

**Fix.** A write that needs a default retention gets 503 while its node overrules the clocks, and the log says why. Nothing is stored.

**Where else it was sought.** The refusal is in the one function that gives puts, copies and completions their default. A retention that a client names rests on no date.

**Test.** `the_last_wrong_clock_locks_no_version_for_too_long`, which failed before the fix. Two scenes that had such a put succeed during a leap back now demand the refusal.

**Cost.** No call. While most clocks have leapt back, a bucket with a default retention takes no puts through the node whose clock is right.

## What is left

The date of a put with no default retention. `known_issue_the_last_wrong_clock_dates_a_put`

Take a run in which all clocks are right and two go back by two years, and add two years to every clock, the client's too. That is this run, and every byte that a node sees is the same but for that constant.
The node's own time is right in the first and the others' in the second, so no date is right in both, and the earlier one destroys data in the first.

Only an error in both is left, so this weighs a price and is no proof. A node refuses signed headers that are over 15 minutes from its clock. So in the second run, the date agrees with the clock of the client that put it.
In the first, that node is the only one which serves clients with right clocks, and the error would stop all their writes. It was not built.
