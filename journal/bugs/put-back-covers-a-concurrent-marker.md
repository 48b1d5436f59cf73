# `put-back` covers a delete marker that is written during its run

Kind: wrong answer. Status: fixed. Found by: a reading of the fix for `put-back` over later writes.

**How it showed.** `put-back` found a key empty, or under a marker. A client deleted it, and the next write of the run went over that marker unasked.

**Cause.** Each write is conditional on what was seen. But to a condition a marker was no object, so the key seemed unchanged.

**Fix.** Its condition is shown the current version even if that is a marker. Clients' conditions are as before.

**Where else it was sought.** Expiry and changes of tags are conditional on one object, so a marker fails them. Without versioning, a delete of an absent key leaves nothing to compare.

**Test.** `test_a_marker_that_is_written_during_the_run_is_not_covered`, in `cairn/tests/s3/put_back.py`.

**Cost.** No more calls.
