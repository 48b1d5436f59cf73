# A failed `import-key` lands after `revoke-key` found no such key

Found by a tester of the core, by reading. **Fixed.**

**How it showed.** An `import-key` got 503 while the network delayed its write to etcd. `revoke-key` said that there is no such key, at which the runbook stops. The write arrived, and the key existed.

**Cause.** As with [removals and maintenance](a-failed-change-lands-after-its-opposite.md), the later command appended nothing, so the delayed swap still won.

**Fix.** Before it says so, `revoke-key` appends a delta that changes nothing, and then tries again, as the import may have landed just before. That delta starts and ends a maintenance and restores any that was there, so it needs no new feature level.

**Test.** `an_import_that_has_failed_does_not_land_after_a_revocation_found_no_such_key`.

**Cost.** To revoke a key that does not exist takes one write to the registry and one more read. So it fails while etcd is full.
