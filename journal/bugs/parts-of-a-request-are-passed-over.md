# Some requests are neither honoured nor refused

Kind: security. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

Twelve kinds of request succeeded with a part ignored. A put with `Content-Encoding: aws-chunked` and a plain hash stored its framing as the object. Others lost a condition, a second digest, or a Cairn header in the query.

## Cause

Each header was read where it was used, by a function that gives the first value, and nothing for one that it cannot read.

## Fix

The guard refuses any header that bears on a request and is repeated, not ASCII, or a bad date (`s3/src/guard/operation.rs`). It checks the names of checksums, refuses framing that would not be decoded,
and takes `x-cairn-*` from the query as it does `x-amz-*`. A bad date in `If-Modified-Since` is still ignored, as HTTP demands.

## Test

`test_no_part_of_a_request_is_passed_over` in `cairn/tests/s3/bad_input.py`.

## Cost

A list of ETags must come in one header, and not in several.

Attacked: only read. Nothing was found, and the tests of boto3, the AWS CLI, s3cmd and the JavaScript SDK pass.
