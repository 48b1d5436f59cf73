# Empty headers and a form's second file are passed over, and some harmless requests are refused

Kind: wrong answer. Status: fixed. Found by: a tester, with real clients.

| How it showed | Cause | Fix |
|---|---|---|
| An empty `x-amz-copy-source-range` copied the whole source, and an empty directive counted as `COPY` | `s3s` takes an empty header for none | 400 for any empty `x-amz-*` or `x-cairn-*` header, but for metadata, tags and two lists |
| `x-amz-mp-object-size: 1e3` matched one byte | `s3s` reads the leading digits | 400 |
| A put or a copy with `Range` replaced the whole object | The guard took `Range` for harmless everywhere | 501 |
| A form's second file was dropped, with 204 | All that follows the file was ignored | 400 if a later field has a file name |
| Presigned uploads of the JavaScript SDK 2 were refused | `Content-Type` and `Content-MD5` in a query were known only in lower case | Any case |
| s3fs could not rename a large file | It sends `x-amz-metadata-directive: REPLACE` when it begins an upload | Allowed, as that always holds |
| A listing had a key's control characters as they are | Only carriage returns were escaped | Character references, which is what Amazon's S3 is reported to send |

XML 1.0 forbids those references too, so a strict parser needs `encoding-type=url`, here as with Amazon.

## Test

`Headers`, `Forms` and `test_a_control_character_is_listed_as_a_reference` in `cairn/tests/s3/unusual.py`.

## Cost

A client that sends such a header empty, and means none, now gets 400.
