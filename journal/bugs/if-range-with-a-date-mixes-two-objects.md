# A download that is resumed with a date in `If-Range` is a mix of two objects

Kind: wrong answer. Status: fixed. Found by: a tester of real clients.

## How it showed

An object was replaced within the second in which it was put. A download of the first, resumed with its `Last-Modified`, got the rest of the second.

## Cause

An equal date counted as a match, though two writes can share one. So did `*`.

## Fix

Only the object's ETag lets the range stand (`s3/src/operations/conditions.rs`). Anything else gets the whole object.

## Test

`Resuming` in `unusual.py`.

A second tester sent dates, lists, and weak, empty and non-ASCII tags. None got a range.

## Cost

A client that resumes by date downloads the whole object again.
