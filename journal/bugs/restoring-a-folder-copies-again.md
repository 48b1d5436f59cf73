# `restore_folder.py` copies everything again on each run

Kind: wasted work. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

A first run failed for want of room. The second spent the room that had been made on 228 duplicates, and 154 objects were never restored.

## Cause

It took its own earlier copy for a later overwrite.

## Fix

It skips a key whose current version has the wanted size, headers, metadata, tags and bytes. The copy of an upload in parts has another ETag, so there it reads and compares both.

## Where else it was sought

`tools/copy_cluster.py` and `put-back` already skip what is there.

## Test

`test_a_second_run_copies_only_what_still_differs` (`cairn/tests/s3/undo.py`).

## Cost

Four more requests for a key that may be restored already, and two whole reads if it was uploaded in parts.
