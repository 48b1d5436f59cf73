# A delete is told that its bucket does not exist, though it has deleted the object

Kind: wrong answer. Status: partly fixed.

## How it showed

On real processes, with no fault, in about one race of 250. A `DeleteObject` was answered `404 NoSuchBucket`, and the `DeleteBucket` beside it `204`. By those answers, a bucket with an object in it was removed.

## Cause

The tombstone had been flushed by two members, so the bucket was empty and could go. The closing of the bucket ended the epoch before the third had answered, and the commit's second attempt found no bucket.
`SlowDown` was already held back once a commit had been sent, but in two places only, and `NoSuchBucket` in none.

## Fix

One function, `once_sent`, says what a write that may have taken effect is told: `ServiceUnavailable` in place of either error. It covers a commit that is sent again, every step of a claim from its proposal on, and the checks that follow a part.

## Test

`a_delete_that_has_emptied_its_bucket_is_not_told_that_there_was_none`, for plain and conditional deletes. The steps after an abort's claim and after a part have no test of their own.

## Cost

A write that loses a race with the removal of its bucket may get a 503, and the 404 only when it is repeated.

Attacked, by reading: claims, tags, copies, batches of deletes and changes of buckets held.

## What is left

One case is neither staged nor mended. If one member flushes a write that another finds too large, the answer can be `400 EntityTooLarge`.
