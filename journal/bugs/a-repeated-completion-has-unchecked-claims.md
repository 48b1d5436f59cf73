# A repeated completion succeeds though its checksums are false

Kind: wrong answer. Status: fixed. Found by: reading [an earlier fix](unusual-requests-are-half-honoured.md).

**How it showed.** An upload was completed, and the request was sent again with a false checksum of a part. It got 200 if there were over 16 parts, or if the upload was begun with no algorithm. So did a false `x-amz-checksum-type`. Nothing was written.

**Cause.** The object does not keep those parts' checksums, and what it did not keep was not compared. The type and the algorithm were not compared at all.

**Fix.** If the object does not keep them, the checksums that were listed go into the fingerprint by which a repeat is known (`s3/src/operations/complete.rs`). The type and the algorithm are held against the object's checksum. A false repeat gets 404 `NoSuchUpload`.

**Test.** The three tests in `unusual.py` that begin with `test_a_repeated_completion_is_held_to`.

**Cost.** No bytes. For such an object a repeat must list the same checksums as the first request, even if others would be true too, and a node of an earlier release does not recognize it. A completion that names one algorithm and sends a checksum of another gets 400.

## Completions of earlier releases

An object that an earlier release completed has no such fingerprint, and one of commit 13e223f lacks the parts' numbers too. The parts' records are gone, so nothing that is stored tells a false list from the true one.
At first both got 200, so that a client which lost its answer during the upgrade would not be told that its upload had failed. That overlooked a third answer. Both now get 503, which says that the upload was completed, and to look at the object.
A repeat that lists no checksums, of an object whose fingerprint has the parts' numbers, can be checked in full and still gets 200.
`a_repeat_of_an_earlier_releases_completion_is_refused_unless_it_can_be_checked` shows it.
