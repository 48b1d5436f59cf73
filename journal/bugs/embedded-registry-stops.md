# The embedded registry stops for good after its disk was full

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

The file system under the registry of `cairn dev` was full for ten seconds. No bucket could be made afterwards until `dev` was restarted.

## Cause

One failed save ended the registry's thread.

## Fix

After a failed save, every call fails until the whole state has been written anew, which each later call tries. So nobody sees a change that is not durable.

## Test

`after_a_failed_save_it_shows_nothing_unsaved_and_goes_on_once_it_can_save`. The first case, on a small tmpfs, now passes too.

## Cost

None.

Attacked: only read. Nothing was found.
