# After the marker `null`, a listing repeats newer versions

Kind: wrong answer. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** A client went on from the id of the last version that it had got, `null`, which it had deleted. Once that tombstone was dropped, the key's newer versions were listed again, the current one too. A pruning script would delete them.

**Cause.** The null version's place is in its entry. With no entry, the listing began at the top.

**Fix.** That gets 400 if the key has any version, as one above the marker and one below it look the same.

The first fix left one case open. If a put had made a new null version meanwhile, the listing went on beneath that. A client that has just seen the new one sends the same request, so both now get 400 if a version of that key would come next.
Where the null version is the key's oldest, as after versioning is first enabled, `null` still works. `NextVersionIdMarker` has neither flaw.

**Where else it was sought.** The console and `put-back` went on from the last id too. They now use the same marker as S3's listing.

**Test.** `a_listing_repeats_nothing_after_a_null_version_that_has_left_no_trace` and `a_listing_repeats_nothing_after_a_null_version_that_was_replaced`.

**Cost.** A client that goes on from `null` gets an error if that was written above other versions, even if nothing has changed. It must use `NextVersionIdMarker`.
