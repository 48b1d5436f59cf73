# A new lifecycle rule waits for another bucket's whole pass

Kind: broken promise. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** A rule was set during another bucket's pass over 30,000 markers, with a day of 96 s. Nothing had expired after 40 s. With no other pass it took 0.6 s.

**Cause.** `make_passes` runs whole passes one after another, by the map that it had at the start.

**Fix.** None was tried. Buckets should take turns between batches.

**Test.** `known_issue_a_new_rule_waits_for_another_buckets_whole_pass`.
