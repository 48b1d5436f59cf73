# The console says that versions are kept, and destroys the only one

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

Versioning was suspended after a folder had been opened. Delete said "Its versions are kept", and its marker replaced the null version.

## Cause

The sentence came from the listing, and nothing held the delete to it.

## Fix

The page asks for the mode when Delete is clicked, and sends what it has promised. The node then gives the delete up unless versioning is still enabled once the write has found its place.
Asking again would not do alone, as the question may stay open for any time.

## Where else it was sought

Replace promises no versions. `put-back` counts on them, and has the same guard.

## Test

`a_delete_that_was_said_to_keep_versions_destroys_none` (`cairn/tests/console/main.rs`), in Chromium. It fails on fa590a3d.

## Cost

One more listing for each delete in the console.
