# A get beneath a deleted version waits for the flush of a newer one

Found by the review of commit fa590a3d, as a case that commit d19049bf had dropped from a test. **Open.**

## How it shows

A key's newest version is deleted by id, and a put of that key is being flushed. A get then waits for that flush, and gives the new value. The answer is right.

## Cause

A get that must look beneath a tombstone scans, and a scan waits for pending flushes in its range.

## What is left

All of it. It costs only time, so no fix was tried. The case is back, as `known_issue_a_get_beneath_a_deleted_version_waits_for_the_flush_of_a_newer_one`.
