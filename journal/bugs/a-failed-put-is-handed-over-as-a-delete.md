# A former member hands a failed put over as a delete

Kind: lost data. Status: fixed. Found by: whoever attacked the fix for failed writes that undo tags.

**How it showed.** In a staged attack on [an unreleased fix](a-failed-write-undoes-tags.md). A former member had begun to hand over when all three members were recorded as silent, though they served. The acknowledged value was deleted, on 23 seeds of 24.

**Cause.** The claim's content was a tombstone until the body had been sent to some member. With nobody to send it to, it stayed one, under the version of the failed put.

**Fix.** That is an error, and the next pass tries again (`HandOver::give_by_claim`).

**Test.** `a_failed_put_that_there_is_nobody_to_send_to_does_not_become_a_delete`, in `crates/sim/tests/cluster/returning_disks.rs`.

**Cost.** None.

Attacked: only read. No other way was found for a hand-over to write a tombstone that the disk does not have.
