# `check-disk` passes a disk with damaged parts or tags

Kind: wrong answer. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

With a flipped bit in a part of an open upload, or in an object's tags, it printed "Damaged: 0" and exited with 0.

## Cause

It skipped every key that is not an object.

## Fix

It reads keys of every kind, and names what is damaged. It still exports only objects.

## Test

`damage_to_what_is_not_an_object_is_reported_too` (`cairn/tests/operation/check_disk.rs`).

## Cost

It reads those keys too.

Attacked: only read. Nothing was found.
