# A version outstays its rule while newer ones expire sooner

Kind: broken promise. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** Small versions were to go after a day, and all after five. A large one beneath daily small ones was still there after 25 days.

**Cause.** `judge_noncurrent` counted an age from the nearest newer version that stayed. That was always a recent one.

**Fix.** Before versions expire, the disk that proposes it notes since when the one beneath them has been covered (`lifecycle/covers.rs`). The note names a version above it, and holds only while a quorum has that one.
It passes to the next while both exist. So the days of a version that was current again begin anew. Notes are written from feature level 3 on, and only for names that have several rules for noncurrent versions.

| Not built | Why |
|---|---|
| Count from the version's own date | It would expire early. |
| Keep one newer version as long | That one would outstay its rule instead, perhaps by years. |
| Go by the newer version's tombstone | It is soon dropped, and a client's delete leaves the same. |
| Write the time into the version | Every disk would have it. But it is a new format for objects, and the witness would have to be rewritten there daily, by a claim. |

**Where else it was sought.** With one rule, versions expire from the oldest up. A client that deletes the version above by its id still moves the count to the next one.

**Test.** `a_version_expires_by_its_rule_while_newer_ones_expire_sooner`, and `the_days_of_a_version_that_was_current_again_begin_anew`.

**Cost.** Under several rules: one look in the disk's own index for each noncurrent version that is not due, and for each that is overtaken, two reads at a quorum and one flushed note. The first note takes one more round of calls. Each day's passes end with a scan of the notes. None of it was timed.

Only one disk has the note. If another makes the pass that expires the witness, as the first is away or has left the partition, the days begin again. That is late, and never early.
