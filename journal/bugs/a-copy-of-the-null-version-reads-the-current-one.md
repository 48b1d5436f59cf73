# While versioning is suspended, a copy of the null version onto its key is answered about the current version

Kind: wrong answer. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

A copy of `k?versionId=null` onto `k` got `NoSuchKey` if a marker covered that version. A null marker got 404 in place of 400, and a missing null version 400 in place of `NoSuchVersion`.

## Cause

A copy onto itself opened the current version, and compared its id with the named one only afterwards.

## Fix

It opens the version that was named. If another is current, it opens the named one a second time, and refuses with `InvalidRequest` only if that is unchanged. So the refusal was true at one moment.
The other two callers of `open_source` already passed the named version.

## Test

`test_while_suspended_a_copy_of_the_null_version_onto_its_key_is_answered_about_that_version` (`cairn/tests/s3/versioning.py`).

## Cost

One more read without a body, only in a copy onto itself that names `null`. A covered null version still cannot be copied onto its key until versioning is enabled; the manual now says so.
