# A copy of the null version onto its key destroys a put, if versioning is suspended while it runs

Kind: lost data. Status: fixed. Found by: a tester of the core.

## How it showed

A long copy of `k?versionId=null` onto `k` began while versioning was enabled. A suspension and a put of `k` were acknowledged. The copy then wrote the old bytes as the null version, and the put was in no version.

## Cause

The mode at admission decided that the copy needed no condition. The mode at its commit decided which version it wrote.

## Fix

Such a copy fails with 503 if the bucket's mode has changed by the time that it has found its place. Its repeat is conditional. A copy of a version with an id cannot replace its source in any mode.
Deletes and the protection of old null versions, which also judge by the mode, already had such a guard.

## Test

`a_copy_that_meets_a_suspension_of_versioning_undoes_no_put`

## Cost

No more calls. That copy also fails if the bucket's lock or lifecycle rules change meanwhile.
