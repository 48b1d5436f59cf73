# After a node returns, a listing with a delimiter is silent for minutes

Kind: hang or crash. Status: fixed. Found by: a tester.

**How it showed.** A folder of 250,000 objects was deleted while one node was down. Once that node was back, a listing of the parent through another node took 97 s, against 2 s before. The answer was right.

**Cause.** A disk skips the rest of a common prefix after its first object there. If that object turned out to be deleted, the listing began a new round just after it, in which the stale disk again gave one key. The other disks sent twice as many tombstones each time.

**Fix.** In the round after a stale object no disk skips, and the coordinator folds the keys itself (`Round`, in `coordinator/list.rs`).
The first fix did that only to the end of the one prefix. A second tester then deleted 200,000 folders of one object each, which took 70 s.

**Tests.** In `crates/sim/tests/cluster/listings.rs`. Without the fix, 200 stale keys take 201 rounds; they must take fewer than 20.

**Cost.** The round after a stale object may fetch keys that it does not need.

## Reading each key singly

Each stale key was still read and repaired singly, 16 at a time, as in a listing with no delimiter. So the first listing took longer the more the disk had missed: 43 s for those 200,000 folders, on a busy machine.
A read may not show a write until each member has it or is on record as behind, and that rule was left alone. The disk now [copies a page's tombstones at once](../one-call-a-node.md).
Objects that it lacks are still read singly, but those fill the answer, and so end the listing. Test: `a_listing_does_not_read_each_stale_key_singly`.
