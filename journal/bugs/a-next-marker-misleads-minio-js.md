# minio-js misses keys, or lists for ever

Found by a tester of clients. **Fixed.**

**How it showed.** Of 1,500 keys under `Summer 2026/` it listed 1,000, with no error. Under `Zürich/` it got the first page for ever.

**Cause.** Version 1 of the listing gave a `NextMarker` with no delimiter, which S3 does not. That client sends it back still encoded.

**What failed.** To leave the marker out, as S3 does. A tester of that fix found that rclone, with this version of the listing and `list_url_encode`, then decodes the last key twice. It missed a key a page, and `sync` deleted its copy.

**Fix.** From feature level 3 on, a marker that the encoding would change is opaque, and reads the same whether or not it is decoded. An older node would take that for a key. With a delimiter the marker stays a key, as at S3, and minio-js errs as it must there.

**Test.** `test_a_marker_works_whether_or_not_the_client_decodes_it`.

**Cost.** Such a marker is 1 to 2.4 KB long.
