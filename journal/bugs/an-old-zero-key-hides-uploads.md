# A paged listing of uploads skips an ordinary key after an old one with a zero byte

Kind: wrong answer. Status: partly fixed. Found by: a tester of names and listings.

**How it showed.** 0.2.0 began an upload of `a\0`. After the upgrade, three of `a` and one of `b` began. Pages of one listed only `a\0` and `b`.

**Cause.** [The fix for odd names](names-are-checked-in-some-places.md) brought it in. Uploads of `a\0` are stored before those of `a`, and that fix dropped every name below the marker from the finished page. The page then had no upload to go on from, so the next skipped the rest of `a` too.

**Fix.** After an upload's id, nothing is dropped for being below the marker. What is below the prefix, or below a marker with no id, is passed over before the page is cut (`Scope::least_name`). So a page always goes on from something that it shows.

**Where else it was sought.** The filter by prefix emptied pages in the same way, and is mended too.

**Test.** `pages_of_any_size_list_each_upload_once_beside_old_keys_with_zeros`.

**Cost.** One comparison for each listed key, and no call unless a key is passed over. It was not timed.

## What is left

Such old uploads are listed where they are stored, which is out of order. So a `key-marker` of `a` with no id skips those of `a\0` and `a\0\0b`, as it did in 0.2.0: `known_issue_a_key_marker_alone_skips_old_uploads_of_that_key_with_zeros_added`.
To list them in order takes a scan of several ranges, which was not built. No new upload can have such a key.
