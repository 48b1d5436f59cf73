# A move by s5cmd copies one object and deletes another

Kind: wrong answer. Status: fixed. Found by: an earlier study of commit d2576b7.

## How it showed

With `my cat.jpg` and `my+cat.jpg` in a bucket, `s5cmd mv "s3://b/my cat.jpg" s3://b/trash/` copied the second and deleted the first. Without the second, the copy got 404.

## Cause

s5cmd writes a space in `x-amz-copy-source` as `+`, and a plus as `%2B`. Amazon's S3 reads that `+` as a space. `s3s` only undoes percent-encoding.

## Fix

The guard rewrites each `+` in the source to `%20`, after the signature is checked (`source_in` in `s3/src/guard/mod.rs`).

**A `+` in a path stays a plus**, though Amazon reads a space there too. The options:

| A `+` in a path | For | Against |
|---|---|---|
| Is a space | Links that were copied from Amazon's console work | An object that was put to `/a+b` is stored as `a+b`. Its links would give 404 or another object, and a delete through them would remove `a b` |
| Is a plus if that object exists, else a space | Both kinds of link work | One URL names two objects. After a delete of `a+b` it serves `a b`, and a repeated delete removes that too |
| **Is a plus** | Every URL keeps its object | A link that means a space needs `%20` |

The SDKs write `%2B` and `%20` in paths, so they do not mind. A client that sends `+` for a space and works with Amazon must sign `%20` in Version 4. Here it gets `SignatureDoesNotMatch`, and reaches no other object.

## Test

The class `Plus` of `cairn/tests/s3/one_reading.py`. Its two tests of copies failed before the fix.

## Cost

A program that does not encode a copy's source, and has a plus in a key, now names the key with a space, as it would at Amazon. It must send `%2B`.
