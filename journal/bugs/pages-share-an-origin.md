# A page in one bucket can read another bucket's pages

Kind: security. Status: fixed. Found by: the review of commit 13063706.

**Cause.** By path, all buckets have one origin, and a stored page ran its scripts there.

**Fix.** A get or head by path has `Content-Security-Policy: sandbox`, unless its type is one that no browser runs (`s3/src/pages.rs`). That list already decided what the holder of a link may upload, and an unknown type counts as active. To sandbox everything would be simpler, but browsers show no PDF in a sandbox. No browser was tried.

**Test.** `defaults.Pages`, and `test_a_page_may_run_scripts_only_at_its_buckets_own_host`.
