# `put-back` undoes later puts and deletes

Kind: wrong answer. Status: fixed. Found by: a tester of exports and health.

**How it showed.** The export had `good, bad`. A client put `good` again, and the first `good` was removed by id. `put-back`, without `--overwrite`, made `bad` current. It also covered later delete markers.

**Cause.** A current version that looked like a line was taken for that line, and every marker looks like every other.

**Fix.** A likeness still spares a write, but allows none. Unasked, only a version that has its line's id is covered, and a null one must have its order too.

**Where else it was sought.** Without versioning, any object under the key already took `--overwrite`. For writes during a run, see [the design](../putting-an-export-back.md#what-is-written).

**Test.** `an_export_is_put_back_over_no_later_write_and_tells_what_it_left_unfinished`, and `nothing_is_covered_destroyed_or_revived_unasked`.

**Cost.** A key that a run left half written takes `--overwrite` to finish.
