# With one node away, failing conditional writes shut out aborts and completions

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** A versioned key had a failed put, and four clients kept trying conditional puts of it. Its aborts and plain completions waited 5 s and got `SlowDown`.

**Cause.** With versions, the search for failed puts runs under the key's lock (`Proposer::begin_settled`), and waits its whole timeout for the node that is away.

**Fix.** While a member seems to be away, a versioned claim first settles the failed puts that the voters know of, before it takes its turn, as one without versions always does. A search that cannot end then fails outside the queue, however many clients try.
The search under the ballot is unchanged, so safety does not rest on the first.

To give up the turn after a short wait was not built: enough clients would still fill it.

**Test.** `with_versions_failing_conditional_puts_hold_up_no_abort_or_completion`.

**Cost.** While a member seems away, one more round trip for a versioned claim, or two if the name has an unfinished put. Otherwise none.
