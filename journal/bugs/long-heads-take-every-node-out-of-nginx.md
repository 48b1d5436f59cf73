# Three long heads of answers make nginx refuse everybody

Kind: security. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

Three unsigned preflights with a long name of a header gave every client 502 for ten seconds. An object with over 4 KiB of headers could never be read.

## Cause

A preflight's answer repeated up to 64 KiB of its request. nginx takes a head of over 4 KiB for a failure of the node, and serves nothing once all have failed.

## Fix

No CORS rule allows an origin over 300 bytes or over 3 KiB of names (`s3/src/cors.rs`). `deploy/nginx.conf` takes heads of 64 KiB, and lists each node again as a backup that is never taken out.

## Elsewhere

The origin was repeated too. `response-` parameters and a form's redirect need a signature, and fit the new buffer. HAProxy refused a long head as well, and now takes 64 KiB and 256 headers.

## Test

`test_a_stranger_cannot_make_the_head_of_an_answer_long` in `browsers.py`, and `test_the_longest_heads_of_answers_get_through` in `front_doors.py`.

## Cost

The balancers' buffers are 64 KiB, where they were 4 and 16.
