# A misspelled part is left out of its object, and three more unusual requests

Kind: wrong answer. Status: fixed. Found by: a tester of [an earlier fix](unusual-requests-are-half-honoured.md).

## How it showed

| Request | What happened | Now |
|---|---|---|
| A completion with its last part in `<part>`; CreateBucket with `<Tags>`; any unknown element under a root | 200, and it was skipped: the object lacked that part | 400 |
| A repeated completion that lists another part with the same MD5 | 200, though the object had other bytes | 404 `NoSuchUpload` |
| A form whose `success_action_redirect` is not ASCII | 204 and no redirect | 303, percent-encoded |
| 4 MiB of XML declarations that say `ascii` | 5 s of a thread that serves requests | 400 at the second |

## Cause

`s3s` skips unknown elements in every root, and not only in lists. An object remembered its upload, but not which parts were listed.
`HeaderValue` takes only ASCII from a string. The earlier fix looked through the whole body once for each declaration.

## Fix

`s3/src/guard/xml.rs` knows what each root may hold, and allows one declaration. In place of its upload's id, an object stores a fingerprint of that id and its parts' numbers.

## Test

In `unusual.py`: `test_nothing_under_the_root_is_skipped`, `test_a_repeated_completion_must_list_the_same_parts`, `test_a_redirect_need_not_be_ascii` and `test_a_second_declaration_is_refused`.

## Cost

A stored field has a new meaning, in the same format. An object that an earlier release completed has the id there, so a repeat of its completion is not held to the numbers.
