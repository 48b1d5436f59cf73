# `put-back` makes an old version current if the newest was damaged

Kind: wrong answer. Status: fixed. Found by: a tester of the operator's procedures, as a lead.

**How it showed.** A key's newest version had rotted on the exported disk. `put-back` wrote the older one, and reported success.

**Cause.** `check-disk` named the damage on the screen, but the export had no record of it.

**Fix.** `absent.jsonl` has one. The key is left and named, unless the cluster has all of it. With `--overwrite` it is written, and named as `unfinished`.

**Where else it was sought.** A lost leaf of the index can hide a newest version too, and is recorded in the same way. Damage to an older version changes nothing that is current.

**Test.** `an_export_is_put_back_without_a_damaged_newest_version_only_if_asked`, and `an_export_says_whose_newest_version_a_lost_leaf_may_have_had`.

**Cost.** An export makes two more lookups in the index for each key of a bucket with versions.
