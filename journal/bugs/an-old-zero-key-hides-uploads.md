# A paged listing of uploads skips an ordinary key after an old one with a zero byte

Kind: wrong answer. Status: fixed. Found by: a tester of names and listings.

**How it showed.** 0.2.0 began an upload of `a\0`. After the upgrade, three of `a` and one of `b` began. Pages of one listed only `a\0` and `b`.

**Cause.** [The fix for odd names](names-are-checked-in-some-places.md) brought it in. Uploads of `a\0` are stored before those of `a`, and that fix dropped every name below the marker from the finished page. The page then had no upload to go on from, so the next skipped the rest of `a` too.

A `key-marker` of `a` with no id also skipped the uploads of `a\0` and `a\0\0b`, as it did in 0.2.0. And with a zero for the delimiter, the common prefix `a\0` hid those of `a`.

**Fix.** Uploads are listed in the order of their names (`coordinator/list_uploads.rs`). A page begins where its marker's name does, and passes over what is not after both markers. If it meets a name that may be stored before a shorter one, it looks that one up too, and merges them.

**What failed.** The first fix listed them where they are stored. That let a client page by both markers, but a key alone has no one place in that order.

**Where else it was sought.** The filter by prefix emptied pages in the same way, and is mended too.

**Test.** The three in `tests/old_uploads.rs`, which also demand the order.

**Cost.** A page reads the earlier uploads of its marker's key again, so paging through many thousands of uploads of one key is quadratic. There is one more scan, of one partition, for each place at which a listed name or common prefix has two zeros or ends with one. It was not timed.
