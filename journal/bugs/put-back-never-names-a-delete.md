# `put-back` never names a delete, if its key needs a flag

Found by a tester of the operator's tools. **Fixed.**

**How it showed.** The diverged side deleted a version by its id, and put another. The plain run asked for `--overwrite`, and that run succeeded. Neither named the delete, and the version was still served.

**Cause.** Deletes were looked at last, after both the refusal and the early return for `--overwrite`.

**Fix.** They are looked at whatever becomes of the writes. A key that is left has them among its reasons. One that is written is named as `unfinished`, and the run fails.

**Test.** `put_back_names_the_diverged_sides_markers_and_deletes_by_id`.
