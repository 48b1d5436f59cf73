# `restore-settings` brings back a rule without the versioning that made it harmless

Kind: lost data. Status: fixed. Found by: a tester of backups.

## How it showed

Versioning was enabled after the last image, and then a rule that only added delete markers. After the restore the rule came back alone, and destroyed all ten objects.

## Cause

Versioning comes back from the images and rules from the file, so the bucket got a pair of settings that it never had.

## Fix

The file has the bucket's versioning and object lock beside its rules. If either differs, the rules are left and named. Those two are not restored themselves, as neither can be undone.

## Where else it was sought

A default retention also keeps versions from a rule, so the lock is compared too. Tags of buckets and quotas decide nothing about what is destroyed or shown.

## Test

`a_rule_waits_for_the_versioning_and_the_lock_that_it_was_saved_with` (`map/src/saved_settings.rs`).

## Cost

The operator sets those two, and runs the command again.
