# Some unusual requests are neither honoured nor rightly refused

Kind: wrong answer. Status: fixed. Found by: a tester of real clients.

## How it showed

| Request | What happened | Now |
|---|---|---|
| A batch delete in Latin-1 of `Ã©` | `é` was deleted | 501 |
| `<tag>` in a `TagSet`, or `<grant>` in an ACL | It was skipped, which erased the tags | 400 |
| `<Size>5e3</Size>` | Read as 5 | 400 |
| `x-amz-tagging` that is not UTF-8 | Stored with U+FFFD | 400 |
| A tag with U+FFFE or U+FFFF | Stored, and returned in XML that is not well formed | 400 |
| A repeated completion with a false size or checksum | 200 | 404 `NoSuchUpload` |
| A listing of uploads with the prefix `n\0` | Showed that of `n` | Does not |
| A `response-*` override, a form's field or a header in a query that is not ASCII | 400, for a false reason | Honoured |

## Cause

`s3s` reads XML leniently, and `form_urlencoded` decodes lossily. A repeated completion was known by its ETag alone. A zero follows the name in an upload's key.
`HeaderValue` takes any bytes but control characters, yet only ASCII from a string.

## Fix

The guard reads all XML once before `s3s` does (`s3/src/guard/xml.rs`). The others are mended where they arose.

One thing is left as it was. A copy without `REPLACE` keeps its source's metadata and tags whatever it sends, which is what its directive means in S3.
A repeated completion [still had unchecked claims](a-repeated-completion-has-unchecked-claims.md).

A second tester tried hostile XML, line breaks in overrides and forms, and altered links, and [found four more](elements-under-the-root-are-skipped.md).

## Test

`unusual.py`.

## Cost

XML is parsed twice. `quick-xml`, which `s3s` already brings, is now a direct dependency.
