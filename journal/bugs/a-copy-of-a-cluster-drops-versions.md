# `copy_cluster.py` says "0 failed" after leaving out versions and locks

Kind: wrong answer. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

The new cluster had 1 of 3 bodies, and no retention, hold, versioning, lifecycle rules or bucket tags.

## Cause

It was written for a release that had none of these, and did not look for them.

## Fix

It still copies the current objects. A bucket then counts as failed, with a list of what is left, if it has old versions or Object Lock, or a setting that the new one lacks.
To carry versions would be a new feature.

## Where else it was sought

Quotas and unlisted buckets were dropped too. S3 does not show them, so it asks the admin port.

## Test

`a_copy_of_a_cluster_fails_and_says_what_it_left_behind` (`cairn/tests/s3/main.rs`).

## Cost

A few requests for each bucket, and a listing of a versioned one. It must reach the first node's admin port.
