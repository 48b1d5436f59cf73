# A completion that has failed undoes a part that was acknowledged later

Kind: lost data. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** A completion got 503, and a get 404. A new part 1 was acknowledged. The second completion got `NoSuchUpload`, and the object had the old part: 48 uploads of 186.

**Cause.** The failed completion had left its claim, which the next proposer finished. A part looked only at the upload's record.

**Fix.** A part settles the key's claim after it is written, and then reads the record (`write_part`). To settle it only beforehand would miss a completion that fails while the part's body is on its way.

**Test.** `a_completion_that_has_failed_does_not_undo_a_later_part` and `many_parts_at_once_do_not_each_wait_for_a_turn_and_a_flush`, in `crates/cluster/src/tests/multipart.rs`.

**Cost.** Two more round trips for each part. The first part in each epoch, and one that follows a conditional write of its key, may also wait in the key's queue and flush one record (counted, not timed).

Attacked: only read. `is_claim_settled` was held against rival ballots, withdrawals and changes of epoch, and no fault was found.
