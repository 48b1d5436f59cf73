# A backup of a well-filled cluster cannot be restored onto disks of the same size

Kind: healing that never ends. Status: open. Found by: a tester of full disks.

**How it showed.** Three nodes were 88% full. Between the first two images of a rolling backup, clients replaced 12% of the objects. The cluster lived on, with deletes, and was then restored by the runbook, with etcd and `state_dir` kept. Each disk copied the deleted objects as disputed, up to 99–100%.
`accept-survivors` was refused for lack of room, and `disputes` and `settle-disputes delete` because the doubt had not ended. All 941 gets and the listing got 503, in all of four runs. It also shows on four nodes at 85%.
It passes with no replacement during the backup, with no deletes after it, or at 70%, where the 128 disputes fit. Adding three nodes ends it. So does deleting the right keys blind, but not with versioning.

**Cause.** `any_unmerged` in `accept.rs` needs every member to hold the union of the images, and disputes cannot be listed or settled in doubt. No fix was tried.

**Test.** None yet.
