# A bad leaf that is only read ahead is not rewritten

Kind: risk to data. Status: fixed. Found by: a scene, in CI.

## How it showed

A disk with a rotten leaf went on serving, and the scene waited in vain for it to be lost, on 13 of 24 seeds. No release had this.

## Cause

Since [the fix for wrong reads](garbage-collection-keeps-a-wrong-read.md), a read of several leaves succeeds if the first verifies. Only a read that was repeated had the index rewritten. So a bad leaf further on was seen and forgotten.

## Fix

`Loaded::Done` says whether it saw one, and the store then rewrites its index. That mends one bad copy, and finds out if both are bad.

## Test

`recovery::registry_runs::nor_do_they_before_a_third_that_has_just_failed_has_handed_over`, unchanged.

## Cost

None against 0.2.0, which did the same.
