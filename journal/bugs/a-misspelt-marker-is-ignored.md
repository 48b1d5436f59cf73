# `s3cmd multipart` never ends with over 1,000 open uploads

Found by a tester of clients. **Fixed.**

**Cause.** It sends `KeyMarker` for `key-marker`, and got the first page again. A cursor that a request cannot use was refused only in small letters.

**Fix.** It is refused in any case of letters, so s3cmd ends with an error.

**Test.** `test_a_misspelt_marker_is_refused_and_does_not_give_the_first_page_again`.
