# The holder of a presigned URL changes how a browser treats the object

Kind: security. Status: partly fixed. Found by: the review of commit 13e223f.

## How it showed

A Version 2 URL was signed to serve a page as a plain attachment. With each `&` written `%26`, it served HTML. In reverse, a file name with `&response-content-type=text/html` in it could be split into two overrides.
And the holder of a presigned put could add headers that are stored, such as `Content-Type: text/html`.

## Cause

Version 2 signs values unescaped, so one parameter and several give the same text. Only `Host`, `x-amz-*` and `x-cairn-*` had to be signed.

## Fix

A Version 2 URL is refused if a value could pass for several parameters or lines. A split cannot be told from an honest URL, so every override after the first must be harmless:
a type that no browser runs, and no disposition but `attachment`; and no signed header may come before a copy's source (`s3/src/guard/sigv2.rs`).
A presigned upload must sign each stored header, but for the harmless values that browsers send unasked (`s3/src/guard/presigned.rs`). An empty `Content-Type` is not stored.

**What remains**, by reasoning, if an application signs text of its user's with Version 2: the user can cut an override short and add harmless ones, and with a line feed in a header can add
`x-amz-*` headers that sort after it. See the [threat model](../../docs/threat-model.md#what-is-left-open).

No rule stops this and spares honest links. The forged URL is, byte for byte, the one that boto3 makes by default for a disposition and a type; the test compares the two.
So a node must serve both or refuse both. Allowing one override and one `x-amz-*` header would refuse both, and with them that ordinary download link, and any put with two items of metadata.
We judge that worse than a harmless override. `presigned_v2 = false` refuses them too.

Attacked: staged four things, all mended. The first fix refused any second override, and so boto3's ordinary link with a disposition and a type. An empty `Content-Type` passed a Version 2 signature and was served, which lets a
browser guess. And a chosen type with line feeds turned a put of one key into PutObjectTagging of any other, with a later expiry, as a chosen ACL turned it into a copy of any other. Attacks on forms were only read.
The harmless types lacked `image/*` and some plain documents, such as `text/rtf`. In Chromium, presigned puts and a form worked, and a page served under each of twelve harmless types did not run.

## Test

In `cairn/tests/s3/bad_input.py`, the six tests from `test_no_join_or_split_of_version_2_overrides_runs_an_object_or_drops_its_disposition` on.
What remains: `known_issue_a_chosen_file_name_adds_an_override_to_a_version_2_url`.

## Cost

boto3 presigns with Version 2 by default. **A link needs `signature_version="s3v4"` if it has a disposition and a type such as HTML, SVG or XML, or a `Cache-Control` and `inline`.** Otherwise it gets 403, with a message that says so.
An application that uploads pages or SVG, or sets `Content-Disposition`, by presigned URL must sign those headers. Amazon's S3 demands neither.
