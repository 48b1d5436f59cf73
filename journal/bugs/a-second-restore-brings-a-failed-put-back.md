# A failed put that a second restore brings back undoes an acknowledged conditional write

Kind: wrong answer. Status: fixed. Found by: not recorded; it was already known at commit 13e223f.

**How it showed.** A disk was restored to before a put that had failed on it, a put with `If-Match` was acknowledged, and the disk was restored to after the failed put. 150 keys of 150 read as the failed put.

**Cause.** The conditional write had asked all three members, and found nothing. A rolled-back disk checked only its values below the floor, and spread the rest.

**Fix.** A roll-back puts all the disk's partitions in `leftover`, so it shows nothing until it has asked the members about each object that they lack (`HandOver::must_drop`).
It drops one that a later conditional write passed over. Otherwise it writes it as a claim; or, if fewer than two members vote, keeps it at once, since they may be waiting for it.

That last way left a gap: a conditional write that was under way during the restore had looked too early. So it looks again whenever it takes a ballot in a later epoch,
and does not report success if it finds itself replaced by a write from before its first ballot.

**Test.** `crates/sim/tests/cluster/returning_disks.rs`. The model of conditional writes restores a disk twice, and goes wrong without `RestoredWritesAreVetted` or `FailedPutsInEachEpoch`.

**Cost.** A rolled-back disk looks up its whole index at its peers before it serves (not timed). If it has a write that they lack and one of two voters is away, that partition gives errors
until the voter returns or is declared lost; if they have no room for it, the disk waits for room. A put that every disk had lost with no record is dropped when a backup brings it back, if a conditional write has been made since: to keep it would undo that write.

Attacked: staged. The disk [could wait for itself](a-restored-disk-waits-for-itself.md) in two ways, both mended.

Attacked again: a put that [could not be read for a while](a-restored-put-that-cannot-be-read-for-a-while.md) stayed with no claim. Mended.
