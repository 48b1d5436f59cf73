# `cairn verify` passes a wrong 416 and a wrong ETag

Kind: checks. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

Against a store that refused every range, or gave every object a wrong ETag, it found no violation.

## Cause

Any `InvalidRange` was excused as a race with a shorter value, and no read looked at the ETag.

## Fix

A 416 passes only if the key's writes allow a value that short at that time. The ETag of each get, head and listing is compared with the MD5 of what was put (`bench/src/verify/prober.rs`).

## Test

`verify_finds_each_flaw`, with two more flaws.

## Cost

`verify` hashes what it puts. It now reports a store whose ETags are not MD5 digests, as with some kinds of encryption.

Attacked: with the comparison of ETags taken out, `verify_finds_each_flaw` fails for that flaw. The rest was only read. A write's answer is not checked for its ETag.
