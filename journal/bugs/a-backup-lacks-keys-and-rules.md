# A backup lacks keys, rights and rules, and the sweep then ends the uploads that a rule kept

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

After a restore with etcd and every `state_dir` gone, no access key, right, CORS or lifecycle rule was left. Ten of ten uploads that a rule had kept beyond `upload_lifetime` were gone a second after the rebuild.

## Cause

The disks leave these out on purpose, and the guide saved nothing but the disks. "No rules" was taken for safe, though one kind of rule keeps data.

## Fix

`cairn admin save-settings` is a step of the guide, and `restore-settings` one of the runbook. From feature level 3 on, the catalog says whether a bucket should have a rule on uploads. While that is missing, `upload_lifetime` ends nothing there, and `status` warns.
After a rebuild the sweep also waits until the disks' catalogs have been heard. [The design](../what-a-backup-brings-back.md).

## Where else it was sought

All that `Map::without_access` removes is saved, but for the promise of `never-restored`, which a restore makes false. No other setting that a restore turns off keeps data.

## Test

`an_upload_that_a_lost_rule_kept_stays_until_the_owner_has_spoken` (a scene), the three in `cairn/tests/operation/backup.rs`, and those in `map/src/upload_rules.rs` and `map/src/saved_settings.rs`.

## Cost

One entry in the catalog for each bucket that has had such a rule. Setting the first needs a ratification, as replacing rules always did. Requests pay nothing.

## What is left

Disks from below level 3 do not say that there was a rule. There every upload is spared for one `upload_lifetime` after a rebuild, or until the level is raised. That path has no test of its own.
A key that was revoked after the backup comes back with it, as nothing that is left knows better. The runbook says to repeat such revocations.
