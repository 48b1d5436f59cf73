# A `put-back` that fails leaves an old version current, and says that it left the key

Kind: wrong answer. Status: fixed. Found by: a tester of exports and health.

**How it showed.** The export had `old, new`, and the cluster only `new`. `put-back` wrote `old`, and failed to write `new` again, for a changed file or for lack of room. Gets gave `old`.

**Cause.** Each write becomes current, and the plan judged only where all of them would end. Every error counted as "left".

**Fix.** Unasked, even the first write must be newer than what it covers. A key's files are checked before its first write. A key that was changed, or whose write may have landed, is named as `unfinished`, with the version that was made current.

**Where else it was sought.** In an empty key, or with `--overwrite`, older versions are still current in passing, and stay so after a failure. That is now said. A run that is killed says nothing, and the next names the key.

**Test.** `an_export_is_put_back_over_no_later_write_and_tells_what_it_left_unfinished`. One row of `nothing_is_covered_destroyed_or_revived_unasked` expected the bug, and now expects a refusal.

**Cost.** Missing older versions take `--overwrite`. All but the first of a key's files are read twice.
