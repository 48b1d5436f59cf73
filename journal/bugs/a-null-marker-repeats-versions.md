# After the marker `null`, a listing repeats newer versions

Kind: wrong answer. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** A client went on from the id of the last version that it had got, `null`, which it had deleted. Once that tombstone was dropped, the key's newer versions were listed again, the current one too. A pruning script would delete them.

**Cause.** The null version's place is in its entry. With no entry, the listing began at the top.

**Fix.** That gets 400 if the key has any version, as one above the marker and one below it look the same.

**What is left.** If a put has made a new null version meanwhile, the listing goes on beneath that. A client that has just seen the new one sends the same request, and is owed just that answer. `NextVersionIdMarker` has neither flaw.

**Test.** `a_listing_repeats_nothing_after_a_null_version_that_has_left_no_trace`.

**Cost.** Such a client gets an error, and must list the key again.
