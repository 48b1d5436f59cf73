# A bucket that is created during a leap has nodes with no count believe the leap

Kind: lost data. Status: fixed. Found by: a tester of the record of requests.

**How it showed.** All clocks leapt a year ahead, a bucket was created, and every node lost its count of the time. A version under `COMPLIANCE` for 30 days could be deleted at once.

**Cause.** [A first count](leaping-clocks-destroy-data.md#lost-counts) began at the date of the newest bucket, which is what one node's clock showed.

**Fix.** It begins at the date of the oldest (`Node::first_limit_ms`). If even that is of the leap, so is every object.

**Test.** `nodes_with_no_count_do_not_believe_a_leap` now has such a bucket. The scene was not run without the fix. The tester's script, which failed, now passes.

**Cost.** After every `state_dir` is lost, expiry and the ends of retentions wait for a day, as before. That now holds for all that fell due since the first bucket was made.
