# The checker of versions does not finish some histories

Kind: the checks. Status: fixed. Found by: `cluster --versions always --seed 428446369421079` at commit 31f50de7, and `lifecycle` seed 383462665953718 at c997ac66.

**How it showed.** The run itself ended, and the search for an order of one name's history then outlasted the 600 s that a run may take.

**Cause.** The second history had 247 requests. Some 30 versions each had an expiry that might have left a marker, and a delete by id, none of them answered. The search takes such a delete at once only if no other step has a use for its version, and each expiry had one.
So after one wrong choice among two puts, it went through every subset of those deletes before it came back to that choice.

**Fix.** Like every shortcut of the search, the first two only leave orders out, so they cannot make a wrong history pass.

| Change | The second history |
|---|---|
| A conditional put cannot have made a version if another lay between that and the one it read | Over 25 s with this alone |
| A failed conditional put is left out unless it adds what an answer has shown. If no order is found, a second search has them all, and 100,000 states. | Over 25 s with this alone |
| Both | It holds, in 0.15 s |

The oracle also searched again after each look into a version's past, even if no limit applied and the search was the very same. It now does so only after a lapse. That fits the first seed, whose first check failed and whose later searches did not end.
But its commit is not in this history, so **it was not replayed, and is not known to be right.**

Seed 536515272303153 of a later commit was "too tangled to be checked", with a dozen changes of one version's tags under way at once. The search may now visit 1,500,000 states, where it had 300,000, and finds an order for that one in a second. That excuses nothing.

**Test.** `so_are_many_expiries_that_may_each_have_left_a_marker` takes no time, and over 10 s without either shortcut. The two tests after it show that neither refuses a right history.
