# Clocks that leap ahead prolong a default retention by as much

Kind: wrong answer. Status: fixed. Found by: a tester of the fixes for clocks, as a lead.

**How it showed.** In the simulator, two of five clocks were a year ahead. A put was dated by just those two, and so was locked for a year and a day in place of a day.

**Cause.** A date comes from the node's own clock and those of the voters that answer first. It was held against the rest only if it had gone back.

**Fix.** If it is over 15 minutes ahead of the node's last reading, up to five clocks are read again. If most are that far behind it, the write gets 503 (`Node::is_outvoted`). Their time is not taken in its place, as they may be the wrong ones, and too early a date destroys data.

**Test.** `two_of_five_clocks_that_are_ahead_give_no_default_retention`, which fails without the fix. It was not shown on real processes.

**Cost.** No call while the clocks are right. After all have leapt ahead, each write makes up to four small calls until the next reading, a minute later at most. While two are ahead, the writes that they would date fail.

## A minority could still do it

**How it showed.** A tester of that fix set two of five clocks a year ahead, and stopped a right node. A fifth of the puts through right nodes were locked for 366 days. Three wrong clocks of seven did it with no node away.

**Cause.** Both the last reading and the new one were upper medians of five clocks at most. So a tie confirmed the later date, and so did a sample with a wrong majority.

**Fix.** A date is now held against the node's count, which no single reading moves ahead. If it is over 15 minutes ahead of that, up to 17 clocks are read. A tie confirms it only if the later half is known to have kept time.
A reading must pass the same check before it can break later ties. The check only ever refuses a write, and the time that ends locks and expires objects is found as before.

**Test.** `two_of_five_clocks_that_are_ahead_give_no_default_retention_while_a_right_one_is_away` and the two that begin with `three_of_seven_clocks` fail without the fix. `two_of_five_clocks_that_are_behind_stop_no_put_while_a_right_one_is_away` guards the other side. The tester's case was not run again on real processes.

**Cost.** No call while the clocks are right and the count is current. For a day after a leap ahead, or an outage of over 15 minutes, a node reads up to 16 other clocks every ten seconds. Writes wait for that, and each of those that meet it makes its own calls. While a tie lasts, each write that is dated ahead does so. This was not timed.

## What is left

[Only an operator now moves the time](../only-an-operator-moves-the-time.md), and a default retention is refused if its date is far ahead of the count, whatever any reading says. `clocks_that_leap_ahead_for_a_moment_prolong_no_default_retention` shows it. Before that, these were left:

If most clocks are ahead, even for a moment, a put in that moment is dated and locked by them. That means most of those that answer, and of 17 at most: in a larger cluster a big minority can by chance be most of those. `known_issue_clocks_that_leap_ahead_for_a_moment_prolong_a_default_retention`

A node sees the same when clocks that were behind are put right, or when all machines wake from a pause, and then that date is the right one. So only an error is right in all runs.
Left to try: refuse a default retention while a leap ahead is waited out. It was not built, as every outage of over 15 minutes would then stop such puts for a day.

A tester of the last fix found no wrong retention in about 2,400 puts with two of five or three of seven clocks wrong, where a fifth had been wrong before. But one reading in which the wrong clocks were most of those that answered has lasting effects. Neither has a test:

- It is kept for ten seconds. A pause of two right nodes for a second gave 12% of the puts in that time a lock of 366 days. **That came with the fix**, which stays, as the old bug took only one absent node.
- It breaks later ties the wrong way, for as long as they last.

Left to try for both: keep a reading only if most of the nodes that were asked bear it out.
