# The holder of a presigned URL changes how a browser treats the object

Kind: security. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

A Version 2 URL was signed to serve a page as a plain attachment. With each `&` written `%26`, it served HTML. In reverse, a file name with `&response-content-type=text/html` in it could be split into two overrides.
And the holder of a presigned put could add headers that are stored, such as `Content-Type: text/html`.

## Cause

Version 2 signs values unescaped, so one parameter and several give the same text. Only `Host`, `x-amz-*` and `x-cairn-*` had to be signed.

## Fix

A Version 2 URL is accepted only if its signed text has one reading (`s3/src/guard/sigv2.rs`): no value that could pass for several parameters or lines, one `x-amz-*` header at most, and one parameter at most.
Only `partNumber` with `uploadId`, and `tagging` with `versionId`, may come together, as the first of each holds no free text.
A presigned upload must sign each stored header, but for the harmless values that browsers send unasked (`s3/src/guard/presigned.rs`). An empty `Content-Type` is not stored.

The fix before this one let every override after the first pass if it was harmless, to spare boto3's default link with a disposition and a type. So a user who chose a file name could still cut it short and add a type,
and with a line feed in metadata could add headers. The forged URL is, byte for byte, the honest one; the test compares the two. A node must serve both or refuse both, and now refuses both.

Attacked: staged four things, all mended. The first fix refused any second override, and so boto3's ordinary link with a disposition and a type. An empty `Content-Type` passed a Version 2 signature and was served, which lets a
browser guess. And a chosen type with line feeds turned a put of one key into PutObjectTagging of any other, with a later expiry, as a chosen ACL turned it into a copy of any other. Attacks on forms were only read.
The harmless types lacked `image/*` and some plain documents, such as `text/rtf`. In Chromium, presigned puts and a form worked, and a page served under each of twelve harmless types did not run.

## Test

In `cairn/tests/s3/bad_input.py`, the six tests from `test_no_join_or_split_of_version_2_overrides_runs_an_object_or_drops_its_disposition` on.
The class `Version2` of `cairn/tests/s3/one_reading.py`, which was a known issue's test.

## Cost

boto3 presigns with Version 2 by default. **A link needs `signature_version="s3v4"` if it has two overrides, such as a disposition and a type, or two `x-amz-*` headers, such as an ACL and metadata.** Otherwise it gets 403, with a message that says so.
An application that uploads pages or SVG, or sets `Content-Disposition`, by presigned URL must sign those headers. Amazon's S3 demands neither.
