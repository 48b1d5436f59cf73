# A form's file name with an escaped quote gets another key

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

`curl --form-escape` sent `7" single.jpg` and `12" album.jpg` for the key `up/${filename}`. Both were stored as `up/`.

## Cause

The name ended at `\"`, and what came before its last backslash was dropped as a folder.

## Fix

`\"` is a quote (`s3/src/payload/form.rs`). Any other backslash still ends a folder, as in old browsers.

## Elsewhere

The names of fields and the boundary are read by the same function.

## Test

`a_file_name_keeps_its_escaped_quotes_and_loses_its_folders`.

## Cost

None.
