# A download that is read very slowly is cut off

Kind: errors. Status: fixed. Found by: a tester.

## How it showed

boto3 read ten times a second, and got a reset at 4 KB/s. So it did at 16 KB/s, if it had first read 16 MiB quickly. 64 KB/s held.

## Cause

`port/src/listener.rs` had the kernel drop a client that takes nothing for `stall_timeout_s`. A receiver opens its window only when a good part of its buffer is free, so until then a steady reader looks like one that has stopped.

## Fix

The node cannot tell the two apart, so it waits longer for both: `download_stall_timeout_s`, 300 s. All of the tester's readers had finished with that.
Eviction already cuts off the idlest clients when memory or connections are short.

## Test

`a_download_that_is_read_very_slowly_is_not_cut_off`. The test that a reader which has stopped is dropped now sets the new timeout to 20 s, the old default.

## Cost

A client that has stopped, or whose machine has died, keeps its memory and the version that it reads for five minutes. One that opens its window less often than that is still cut off.
