# A download that is read very slowly is cut off

Kind: errors. Status: open. Found by: a tester.

## How it showed

boto3 read ten times a second, and got a reset at 4 KB/s. So it did at 16 KB/s, if it had first read 16 MiB quickly. 64 KB/s held.

## Cause

`s3/src/listener.rs` has the kernel drop a client that takes nothing for `stall_timeout_s`. A receiver opens its window only when a good part of its buffer is free, so until then a steady reader looks like one that has stopped.

## Fix

None was tried. The node cannot tell the two apart, so it could only wait longer for both. That lets clients that have stopped keep their memory, and the versions that they read, for longer.
An operator can choose that: with `stall_timeout_s = 300`, all of the tester's readers finished.

## Test

`known_issue_a_download_that_is_read_very_slowly_is_cut_off`.
