# A test's probe of the page cache fills it, and the test fails by chance

Kind: checks. Status: fixed. Found by: a run of all tests.

**How it showed.** `a_read_that_fails_drops_the_cached_pages_of_a_buffered_file` failed once on a busy machine, and passed alone.

**Cause.** It asked whether a page was cached by reading it with `RWF_NOWAIT`. Such a read starts to fetch a missing page, and succeeds if the page arrives before the kernel looks again.
On a busy machine we dropped a page 19,235 times. `mincore` found it gone every time, and the read then called it cached 604 times.

**Fix.** The test asks `mincore`, which fetches nothing. It then passed 300 times in 300 on that machine, and still fails if the pages are not dropped.

**Test.** The same, in `crates/disk/tests/real.rs`.

**Cost.** None.
