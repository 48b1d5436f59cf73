# A bucket is removed on what a newcomer said of its dates before it joined

Kind: wrong answer. Status: fixed. Found by: reading.

**How it showed.** In a staged scene. The removal asks every disk for the [dates of deleted objects](a-put-after-a-delete-is-dated-before-it.md). A member that had missed an object answered, and so did an empty disk.
That one then took a seat, and the two were taken for a quorum. The date was not passed on, so a bucket of the same name could date an object before it.

**Cause.** The answers were judged only by the latest map.

**Fix.** They must also be a quorum in the map under which they were asked for, and each try asks all disks anew.

**Test.** `a_bucket_is_not_removed_on_what_a_newcomer_said_of_its_dates_before_it_joined`, in `crates/sim/tests/cluster/clocks.rs`.

**Cost.** Such a removal fails, or asks once more.
