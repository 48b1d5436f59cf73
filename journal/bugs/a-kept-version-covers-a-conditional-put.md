# A version that was given up covers a later conditional put

Kind: lost data. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** A backup was restored and accepted. Clients then wrote to a versioned bucket with `If-Match` or `If-None-Match`. A later backup turned up, and all 12 keys answered `PossiblyStale`.
After `settle-disputes keep` they served the older, given-up values, and a lifecycle rule destroyed the acknowledged puts.

**Cause.** A conditional write is placed directly above the version that it saw, and so beneath any version that the members had lost.

**Fix.** It now also stands above the epoch of the partition's last accepted doubt, as it does above the last change of mode (`Route::unseen_before`). Every given-up version is older than that.
A plain put from before that epoch is not sent again after the acceptance, as it would land beneath a conditional write that had not seen it.

**Where else it was sought.** Conditional puts, delete markers, completions and expiries are all placed by `place_above`. Without versioning there is one register, and the tester's script passed.

**Test.** `a_version_that_was_given_up_stays_beneath_a_later_conditional_put_even_if_it_is_kept`.

**Cost.** One more look-up in the map for each request to a versioned bucket, which was not timed. A put that is under way from before a doubt until after its acceptance fails.
Conditional writes that an earlier release placed stay where they are.
