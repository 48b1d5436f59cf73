# `put-back` hides a live object behind the diverged side's delete marker

Found by a tester of the operator's tools. **Fixed.**

**How it showed.** With no flag, `put-back` wrote the marker, named nothing and succeeded. A lifecycle rule then destroyed the object. The runbook says that such keys are left and named.

**Cause.** A marker needed `--overwrite` only if the cluster might once have had it. One that only the disk had counted as an addition.

**Fix.** Any marker needs `--overwrite` while the cluster has an object there. That goes for a marker between two versions too, as a run may end after it.

**Test.** `nothing_is_covered_destroyed_or_revived_unasked` and `put_back_names_the_diverged_sides_markers_and_deletes_by_id`.

**Cost.** The operator has more keys to decide on.
