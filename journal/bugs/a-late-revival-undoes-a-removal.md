# A bucket that was recovered and removed again comes back

Kind: wrong answer. Status: fixed. Found by: not recorded.

## How it showed

By reading, and then on 24 seeds of 24. Two disks decide to [revive a bucket](an-old-disk-removes-a-recovered-bucket.md), and one is cut off before it is heard. The other revives it, and a client empties and
removes it. When the first is back, so is the bucket.

## Cause

`ReviveBucket` does not say which removal it is meant for, and a disk repeated it until the registry answered.

## Fix

A disk proposes it on the condition that the bucket has not been removed again since it decided (`Map::later_removals`). After a refusal or an error it decides anew.

## Test

`a_late_revival_does_not_undo_a_later_removal` in `catalogs.rs`. It fails on every seed without the condition.

Attacked: by reading only, and nothing was found.

## Cost

None.
