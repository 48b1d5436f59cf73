# Brief leaps back that recur for over a day end things early

Kind: lost data. Status: open. Found by: a tester of the fix for clocks that leap back.

**How it showed.** Two of three clocks went back for 3 s on days 0, 0.65 and 1.3. What was put during the third leap expired at once, and its default retention did not hold.

**Cause.** The clocks' return counts as a leap ahead, so the count stays behind for a day and does not renew the anchor. That lapses, and is replaced by the wrong count.

**Attempts.** None. The next thing to try is to renew the anchor whenever the clocks agree with it.

**Test.** None yet.
