# With one node away, failing conditional writes shut out aborts and completions

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** A versioned key had a failed put, and four clients kept trying conditional puts of it. Its aborts and plain completions waited 5 s and got `SlowDown`.

**Cause.** With versions, the search for failed puts runs under the key's lock (`Proposer::begin_settled`), and waits its whole timeout for the node that is away.

**Fix.** None was tried. It should give up the lock when the search cannot end.

**Test.** `known_issue_failing_conditional_puts_shut_out_aborts_and_completions`.
