# After clocks that were long ahead are put right, a node that is still ahead gives wrong dates

Kind: wrong answer. Status: fixed. Found by: a tester of the fix for clocks that leap back.

**How it showed.** All clocks had been two years ahead since the cluster began, and two of three were put right. A put through the third was dated two years ahead, and so was the end of its default retention.

**Cause.** [That fix](clocks-that-leap-back.md) lets a node overrule clocks that go back while its own does not, for a day. A correction looks the same. 0.2.0 did not have this bug.

**Fix.** Such a node gives no date at all (`Node::date_by`). It first reads up to five clocks of the cluster, as those of a key's members may be the only wrong ones. If most of these have gone back too, and its own has not, the write gets 503 and the log says why. Nothing is stored.

**Why an error.** Take a run in which all clocks are right and two go back by two years, and add two years to every clock, the client's too. That is this run, and every byte that a node sees is the same but for that constant.
The node's own time is right in the first and the others' in the second, so no date is right in both, and the earlier one destroys data in the first.

**What failed.** A first fix refused only the writes that need a default retention, to spare the others. That left their dates wrong.

**Where else it was sought.** Objects, delete markers, parts and uploads all get their dates from that function. It also [refuses](one-of-two-clocks-locks-for-years.md) if only two clocks are in reach and nothing shows which is right.

**Test.** `the_last_wrong_clock_dates_no_put` and `the_last_wrong_clock_locks_no_version_for_too_long`. The scenes that had a write succeed while most clocks were behind now demand the refusal. They repeat the write as soon as the clocks are back, and still demand that it stays.

**Cost.** No call while the clocks agree. While most have leapt back, for up to a day, a node whose clock is right takes no put, part or delete marker. The others refuse the signed headers of a client whose clock is right, so such clients cannot write until the clocks are mended. Reads, and deletes that add no marker, go on.
