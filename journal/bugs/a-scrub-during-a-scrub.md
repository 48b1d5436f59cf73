# `cairn admin scrub` starts nothing while a pass is under way

Kind: hang or crash. Status: fixed. Found by: a tester of the operator's tools.

## How it showed

The pass went on from where it was, and ended without finding what had rotted behind it. On a full disk the next one begins up to six days later.

## Cause

The request was looked at only between passes.

## Fix

It is looked at after each step. The pass starts again, and a checkpoint saves that.

## Test

`a_scrub_that_is_asked_for_during_a_pass_starts_that_again` failed before.

## Cost

If the command is given more often than a pass takes, the end of the disk is never read.
