# A console link reads another owner's object after its bucket's name is reused

Kind: security. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

Within a link's ten minutes its bucket was removed, and another key made a private one of that name. The link read the new object.

## Cause

The link signed the bucket's name.

## Fix

It signs the bucket's id too, and gives 404 if the name now has another (`cairn/src/admin/objects.rs`).

## Test

`test_a_link_of_the_console_does_not_outlast_its_bucket` in `cairn/tests/s3/intruders.py`.

## Cost

None.

Attacked: only read. Nothing was found. The older test of links only signs the id too, and is as strict.
