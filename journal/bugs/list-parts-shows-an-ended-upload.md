# ListParts shows an upload that has ended as open, with parts missing

Kind: wrong answer. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** With no fault, under load: a listing that overlapped a completion or an abort answered 200 with too few parts.

**Cause.** The upload's record was read first, and the parts afterwards. The upload could end in between.

**Fix.** The record is read last. It is deleted before any part is, so if it is still there, no part was missing.

**Test.** `a_listing_of_parts_never_shows_an_upload_that_has_ended_as_open`.

**Cost.** One needless scan when the upload does not exist.
