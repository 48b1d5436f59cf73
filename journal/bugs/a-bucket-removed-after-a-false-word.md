# A bucket that is removed after a false `trust-registry` takes its hidden objects along

Kind: lost data. Status: fixed. Found by: a tester of the fixes of removed buckets.

**How it showed.** Two machines and etcd were restored to when a bucket was empty, and the third, which had 20 acknowledged puts, was away. An operator ran `trust-registry`, and a client removed the bucket. The third returned and swept the 20 objects away, with no warning.

**Cause.** Puts change no map, so nothing records that the two have gone back. The third looks just like a member that has missed 20 deletes.

**A fix that widened it.** If etcd was also lost before the third returned, the rebuild used to revive the bucket, and so saved the objects by chance. It revived the bucket of any node that had merely been down, too, with no restore and no false word.
The fix of that has ended this rescue. It stays, as that bug broke a promise with ordinary faults, while this loss takes a false word and needs no rebuild.

**What is left.** No fix was tried. A sweep could keep, for export, what its disk took before a run of the registry that only an operator has vouched for.

**Test.** `known_issue_a_bucket_that_is_removed_after_that_word_takes_its_hidden_objects_along`.

## How it was closed

No disk [revives a bucket, or erases its objects, unasked](../keeping-removed-buckets.md) any more. That replaces the fixes above, and leaves nothing of this bug. The test is `a_bucket_that_is_removed_after_that_word_leaves_its_hidden_objects_to_an_operator`.
