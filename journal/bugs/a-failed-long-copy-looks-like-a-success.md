# A rename deletes the only copy when a long copy fails after its early `200`

Kind: lost data. Status: fixed. Found by: a tester of real clients.

## How it showed

deltalake 1.6.6 and obstore renamed an object of 600 MiB, by a copy and a delete. The copy failed after 10 s, the client deleted the source, and both keys gave 404.
It needed no fault if the copy had `If-None-Match: *` and the name was taken.

## Cause

Apache Arrow's `object_store` takes a `200` for a failure only if its body has `InternalError` or `SlowDown`. Cairn sent any code there.
And a copy's condition was judged only after its bytes had moved.

## Fix

Every late error keeps its code, and gains a note with the word `InternalError` (`s3/src/keep_alive.rs`). A copy's condition is also judged before its bytes move.

## Test

In `long_copy.py`: `test_a_late_error_has_the_word_that_some_clients_look_for` and `NoRoomForACopy`.

A second tester paused two nodes during renames by deltalake, obstore, pyarrow and minio, and renamed onto a taken name. Nothing was lost.

## Cost

One more read for a conditional copy. A client that looks at nothing but the status is still misled, as it is by Amazon's S3. So was `mc`, [until later](mc-takes-a-late-error-for-a-result.md).
