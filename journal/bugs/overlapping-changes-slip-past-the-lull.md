# One key's overlapping changes slip past the lull, and starve others

Kind: security. Status: fixed. Found by: a tester of healing and of the operator's tools.

**How it showed.** A key made its buckets public and, up to 3 ms later, private, up to 60 times a second. Another key's change took 3 to 8 s, and once in each run got 503. Before there were lulls it took 0.1 s.

**Cause.** [The fix that brought lulls](one-buckets-changes-fail-other-buckets-writes.md) held back only a change that would fence the node's present map. "Private" did nothing there, so it passed, and fenced when it landed after "public". Each such fence began the others' wait again.

**Fix.** A change waits if it is of a kind that can fence, whatever the bucket's settings are now: `Map::may_be_fenced_by`.

**Where else it was sought.** Versioning, Object Lock, lifecycle rules and the creation of a bucket with a lock could pass in the same way, and now wait too. Closing a bucket always fences. Changes of rights are still judged by the present map, but one that slips past is not counted, and so holds up no other revocation.

**Test.** `a_change_has_its_turn_beside_others_that_fence_only_because_they_overlap`.

**Cost.** During a lull, such a change waits even if it changes nothing. Requests on objects do no more work.
