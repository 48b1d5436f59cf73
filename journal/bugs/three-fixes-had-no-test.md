# Three earlier fixes had no test

Kind: checks. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** Each had been found by a seed or by reasoning. A seed takes another course after any change, so nothing guarded them.

**Fix.** Each has a scene, which was seen to fail with its fix taken out.

| The fix | Test |
|---|---|
| A conditional write is not acknowledged on a version whose bytes are lost (seed 9704015353) | `a_conditional_write_is_not_acknowledged_on_a_rotten_copy_and_a_record_of_its_loss` |
| [A witness's standing must be the same before and after it answers](../a-failed-put-that-rots.md) | `a_member_that_has_caught_up_since_it_answered_is_no_proof_that_a_put_failed` |
| [The reopening of a bucket must be ratified](../removing-a-bucket.md) | `a_read_shows_no_object_in_a_closed_bucket_until_the_reopening_is_ratified` |

`oracle/flushed.rs` no longer takes the record of a loss for a flush. The third scene shows the wait for ratification, and does not go on to restore the registry.

**Cost.** None.
