# A bucket's owner fills etcd in two minutes, and then no key can be revoked

Kind: security. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

32 connections that changed one bucket's CORS rules, 60 KB at a time, filled etcd's 2 GiB. `revoke-key` then failed, and the key went on writing.

## Cause

Nothing limited how fast clients changed the map, or how large they made it. etcd keeps two minutes of history, which includes a snapshot of the map for every 512 changes.

## Fix

Every change that an S3 client can ask for is [paced in bytes](../../docs/access.md#limits-on-changes-of-buckets), with an equal share for each key, and pays for its part of the snapshots.
One key's buckets may take 16 MiB of the map (`s3/src/operations/map_changes.rs`). The same attack left etcd with 15 MiB after 150 s, and the key was revoked.

The map still [keeps the id of each removed bucket](removed-buckets-add-up.md).

## Test

`test_an_owner_changes_its_bucket_without_end` in `cairn/tests/s3/attacks.py`, and the two tests in `map_changes.rs`.

## Cost

A cluster makes at most 256 changes of buckets a second, and fewer if it has many buckets. One node of 150 makes under two a second, once a key has used up its burst of about 90.
A key owns at most 65,536 buckets.

Attacked: read each S3 request that changes the map, and found none unpaced. Staged, through one node of three with default boto3: 400 buckets in turn took 4 s, and 1,500 more from 32 threads 28 s, with no retry.
Both tests of the pacer fail once their rule is changed. The steps in docs/operation.md freed an etcd of one member that was over its quota, and a key was then revoked.
