# The holder of a presigned URL changes how a browser treats the object

Kind: security. Status: fixed.

## How it showed

A Version 2 URL was signed to serve a page as a plain attachment. With each `&` written `%26`, it served HTML. In reverse, a file name with `&response-content-type=text/html` in it could be split into two overrides.
And the holder of a presigned put could add headers that are stored, such as `Content-Type: text/html`.

## Cause

Version 2 signs values unescaped, so one parameter and several give the same text. Only `Host`, `x-amz-*` and `x-cairn-*` had to be signed.

## Fix

A Version 2 URL is refused if a value could pass for several parameters, or if it has more than one override. Nothing less stops the split, since the two URLs have the same signature.
A presigned upload must sign each stored header, but for the harmless values that browsers send unasked (`s3/src/guard/presigned.rs`).

## Test

`test_the_overrides_of_a_version_2_url_can_be_neither_joined_nor_split` and `test_the_holder_of_a_presigned_put_cannot_choose_how_browsers_treat_the_object` in `cairn/tests/s3/bad_input.py`.

## Cost

**boto3 presigns with Version 2 by default, so an application that sets both a disposition and a type must now ask for `signature_version="s3v4"`.** Its old URLs get 403, with a message that says so.
An application that uploads pages or SVG, or sets `Content-Disposition`, by presigned URL must sign those headers. Amazon's S3 demands neither.
