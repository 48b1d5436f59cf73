# A listing cannot go on from a page that ends on the empty key

Kind: wrong answer. Status: fixed. Found by: a tester of names and listings.

**How it showed.** 0.2.0 had stored the empty key. With pages of one, boto3 listed only that key, and ended with no error. A purge that deleted each page of versions got 400 once that key's last version was gone.

**Cause.** The marker and the token were the bare key, and clients take an empty one for none. A listing of versions made up for that only while the key still existed.

**Fix.** Such a page's marker is 1,025 hyphens, which is too long to be a key (`next_marker`). `Page::new` reads it back.
A special token would have mended only the second version of ListObjects. A short marker, such as a zero byte, could be a key, and would skip it.

**Where else it was sought.** All four of S3's listings of keys now get their marker from that function.

**Test.** `the_next_page_begins_after_the_last_key_even_if_that_is_empty`.

**Cost.** One comparison for each page. A node of 0.2.0 refuses that marker as too long.
