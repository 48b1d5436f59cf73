# `restore-settings` undoes changes that were made after the restore

Kind: lost data. Status: fixed. Found by: a tester of backups.

## How it showed

A rule and public reading were edited between the last image and `save-settings`. After the restore the owner put a rule of ten years, and made the bucket private. `restore-settings` silently undid both, and ten new objects expired.

## Cause

It compared the file's count of withdrawals with the map's, though the two were of different histories from the images on.

## Fix

What is on is never replaced. What is off is restored only if it surely was not turned off since the restore. All else is left and named.
To tell, from feature level 3 on a withdrawal in a rebuilt map leaps its count beyond the rebuild's epoch. The raise to that level does the same to all that is off, so the rule goes by the map's level and not by its active level.

Two other ways were weighed. To leave all that was ever withdrawn needs no rule, but then no edited rule would come back. To leap in maps that were never rebuilt too would lengthen every catalog.

## Where else it was sought

Rights take the same path, and are mended with it. A key that the file has as revoked is still revoked if it was imported again since, as a revoked id must stay so.

## Test

`no_change_since_the_restore_is_undone_at_any_level` (`map/src/saved_settings.rs`).

## Cost

Below level 3, or with no `rebuild-registry`, the operator must set again whatever was ever edited or withdrawn. So too where an old `state_dir` has brought another value. A count that has leapt takes some more bytes. No request does more.
