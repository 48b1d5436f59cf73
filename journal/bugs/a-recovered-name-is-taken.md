# A removed bucket comes back public, or a recovered one is lost, if a client has taken the name `NAME-recovered-ID`

Kind: lost data. Status: fixed. Found by: whoever attacked the fix for old disks that remove a recovered bucket.

## How it showed

Staged. A client creates a bucket with the name under which another would be recovered. That one is removed, and the registry and the nodes' folders are restored.
It came back with its public read and its grants, and not in doubt. In [another scene](an-old-disk-removes-a-recovered-bucket.md) it was not revived, and an acknowledged put was gone.

## Cause

The map had only one name to give. If that was taken it refused what the disk told it, and the disk took the refusal for an answer.

## Fix

The map takes the first free name of `NAME-recovered-ID`, `NAME-2-recovered-ID` and so on (`Map::recovered_name`).

## Test

`a_removed_bucket_comes_back_private_and_in_doubt_though_its_recovered_name_is_taken` and `an_old_disk_does_not_remove_a_bucket_whose_recovered_name_a_client_has_taken`
in `catalogs.rs`. Both fail without the fix. `a_bucket_is_recalled_whatever_names_are_taken` has the longest name.

## Cost

None. Every change that the map accepted before has the same effect.
