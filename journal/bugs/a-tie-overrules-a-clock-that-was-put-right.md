# Of two clocks, the one that is still wrong overrules the one that was put right

Kind: lost data. Status: fixed. Found by: a tester of the record of requests.

**How it showed.** Of three nodes one was off, and two started with clocks that had stood still for 40 days. One of them was put right. A put through it was dated 40 days back, so its default retention of 30 days had ended before it was sent.

**Cause.** [The tie between two clocks](one-of-two-clocks-locks-for-years.md) went to the one that had not leapt. But a correction is a leap too. 0.2.0 did not have this bug.

**Fix.** A tie goes only to the side of the node's own clock (`Node::date_by`). Otherwise the write gets 503.

**Why an error.** In one run both clocks are right and this node's leaps ahead. In the other both are behind and this node's is put right. The node sees the same, and no date is right in both.

**Where else it was sought.** The same happened the other way round, with two clocks ahead, and gave a retention that was too long. The fix covers both.

**Test.** `a_clock_that_is_put_right_is_not_overruled_by_the_only_other`. The scene in which the node's own clock leaps demanded a success, and now demands the error. The scene was not run without the fix. The tester's script, which failed, now passes.

**Cost.** No call. With a node away, a node whose own clock leaps by over 15 minutes takes no puts. It refused the signed headers of clients with right clocks already.
