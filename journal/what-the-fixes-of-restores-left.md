# What the fixes of restores left

An independent check took up four loose ends, and read the tests that the fixes had changed. Nothing here was timed.

## Rounds did not wait for a disk that had just failed

On `cluster` seed 64097176657703 of commit 610fc2d6, two members that lacked a delete caught up from each other. The third had it, and had just been lost for an unreadable leaf.
The oracle was right. Between that failure and its next opening, the disk's node told rounds that it had nothing to hand over. It now has everything to hand over from the moment of the failure, like a disk that is declared lost.
`nor_do_they_before_a_third_that_has_just_failed_has_handed_over` reads an old value on 23 seeds of 24 without that.

The first guess was that `Map::grade` should cast a doubt. But two unvouched members and a dead third are also an ordinary power cut, and here the copy could still be read.
The cost is a wait: if the device then fails altogether, members that have all crashed wait for it for up to `rebuild_after`.
The scene failed to stage this until the disk stopped cleanly before the rot. After a crash, the opening finds the leaf, and that path was sound.

## Three roll-backs count as a change of members

[A put into a removed bucket](one-copy-in-a-removed-bucket.md#limits) was lost on 24 seeds of 24, if two members lost it again and caught up from the third. The map now keeps each disk's `rolled_back_at`.
If all three members have been rolled back since an epoch, the rules for a reseating apply. That costs an epoch for each disk, and a bucket may come back in doubt if its three members are restored one after another.

It was feared that a live bucket drops such a put once the floor has passed it. It does not in `they_keep_a_put_below_the_floor_if_two_lose_their_copies`: the two copy it back as they catch up. Other orders were not searched.

## Disks of 0.1.0 can keep their data

If etcd is lost during the upgrade, [every disk can diverge](disks-without-a-timeline.md#cost).

| Remedy | |
|---|---|
| Admit them if all are there | Not built. Two histories can both be there. |
| `trust-registry` | Not built. It speaks of one restart, and a later power cut would admit disks that had truly diverged. |
| **`never-restored true`** | Chosen. It says just this, and the map has it already. |

The word counts only for a disk of an earlier release that has already cast its doubt, while the map knows one history, and if no digest or skip contradicts it. If it is false, a later put can be undone.
Three real nodes of d2576b7 took 40 objects, lost their registry, and diverged under this build. After the remedy the cluster was whole, and all 40 were right (one run).
The archive of a stopped d2576b7 cluster was no use as a test, as its first disk was admitted at once and no divergence showed. So a scene stages the old notes.

## A bucket came back during the finale

On seed 131451924135394, a removal's own scan copied a failed put to a second member. A sweep revives such a bucket by design, but that one was late, and came after the finale had deleted all that it knew of.
The check was wrong. The finale now reads, checks and deletes again for a bucket that was removed before it began, once for each. That seed gives another run now, so it could not be replayed with this change.

## A second reading

| What | Verdict |
|---|---|
| `may_have_diverged` | Looser than it need be. After a rebuild, one lost leaf on any drive at any time excuses every disk's divergence. It should name the disk. It excuses only errors. Not changed. |
| `a_disk_that_has_not_opened_since_the_upgrade_keeps_the_other_side_out` | As strict for safety: one side must diverge, and both values must be exported. But it would pass if A were never admitted, and it reads only a new put after the remedy. Admission has another scene. |
| `a_rebuilt_map_has_kept_only_the_floors_that_its_copy_had` | Sound. It tests both sides of the boundary, after a recall and a second rebuild too. |
| The proof in [disks without a timeline](disks-without-a-timeline.md#what-is-left) | The two runs do look alike. It shows that an error in both is costly, and not that no design could prevent the loss. |
| The store's oracle (07f04442, 589eefda) | Stricter, as only an excuse went. The eight seeds and the unit test were about that excuse. The unused draw keeps the other seeds' scenarios. |
| `Kind::Spare` | One gap. A disk that had left took a spare below the floor for deleted, as `is_wanted_salvage` knew only `Kind::Salvage`. That was found by reading and mended. It still has no scene. |
