# A third reading of eased tests

A wrong test may be replaced only by one as strict. This reading covers the changes to checks from 13063706 to 498989d2, and the new arguments that no fix exists.
It is independent of the work that it judges. Nothing was built or run, so every strict form and fix below is untried. The audit did not change.

**Two new excuses are too wide, and one of them could hide a stale read. The level at a cluster's founding is no longer checked. Five arguments do not stand.**

## The changes

| Change | Verdict | The strict form |
|---|---|---|
| The excuse `FalseWord` | **Weaker.** The documents allow old values after a false word. But it also takes a lost folder for a restore, a clean stop for a kept vote, and a word that was taken back for one that stands. It excuses the write for good, even with its other holders in reach. Those are the cases that the kept vote is said to be safe in. | Demand all four: the folder was put back to a backup, and not lost. The map of that `StopDisk` is never restored. The stop came before the disk's first `OpenDisk` since the restore. Every holder `is_unheard`, as for `TurnedBack`. Add a scene that needs the excuse, as none does. |
| `has_missed_a_rebuild` | **Weaker.** It excuses a bug that has a fix left, and never asks whether the disk missed anything. An empty disk meets it, and so does an idle one that served through both rebuilds. It also covers every later disk on that drive. The operator wipes what it excuses. | Only the disk that is judged. It has no `OpenDisk` between the two rebuilds, and has a write from after the epoch of the first rebuild's copy. Add the traced seed's case, a forgotten second branch, as an expected failure. |
| The promised level (`level.rs`) | **Weaker** in one respect. It began at the founding level, and now begins empty, so a run with no raise may fall to any level. Stricter for raises in scenes. | Demand `level >= layout.first_level` first, with no excuse. |
| `was_every_record_lost` | Stricter for modes. **Weaker** for levels than its comment says: any restore of the registry counts as the loss of its record, even one to a backup that has the level. So does a saved map that the oracle cannot find. | The state that was restored must lack the record, and so must any rebuilt map that is counted as a loss. A map that cannot be found excuses nothing. |
| All that is due must expire (`has_spoilt_versions`) | Stricter in harmed runs. **Weaker** in the others: one entry that Cairn itself calls damaged or disputed now excuses every name, with no fault. | Demand the old condition too: a harmed drive, a doubt or a rebuild. |
| `a_full_disk_that_may_have_been_restored_gets_it_back_too_…` | Keeps its get and delete. **Weaker** than the expected failure, which had to heal with the disk still full. The last reading asked for that case too. | 150 deletes with no `unfill`, as an expected failure. |
| `full_disks_refuse_no_delete_in_a_versioned_bucket` | `fill` by the reported room is right. The new wait of two reports is **weaker**: it hides disks that fill before the markers' room is counted. | The same with no wait, filled by clients' puts alone. Add an expected failure for objects so small that their markers need over a tenth of a disk. |
| `with_a_fourth_node_…`, `fill_and_miss_a_member`, and the unit test that took over the refusals | The two refusals were the bug. But their new test is **weaker**: it tells the coordinator by hand that the fourth disk is nearly full. A real one takes a disk that it has not heard from to have room. Five real disks that were filled did not become whole in one run of two. | Really fill the fourth disk, and demand `Full` through a node that has not written to it. Fill five nodes until 507, cut the power, and demand a whole cluster. Either may have to be an expected failure. |
| Keys with a zero byte | Stricter at level 3. **Weaker** below it: the refusal is shown only by a call of `check_mode` at level 1. | The old assertions, on a cluster at level 2: put, delete and upload are refused, and no expiry is promised. |
| `with_the_default_timeouts_and_few_seals_no_delete_by_id_fails` (new) | **Eased after it failed** on 5 of 24 seeds, from a seal every 300 ms to 15 s. The expected failure beside it has other timeouts, so that case has no test. | Default timeouts and 300 ms, as an expected failure. |
| A get beside a newer version's flush | The plain test is as strict. The new expected failure is **too wide**: a wrong value gives the same words as a wait. | First demand the current value or the new one, in other words. |
| Settled keys (`survivors.rs`) | Stricter. The first wait is longer only by what is left of a save that a fault had slowed, which is right. | |
| Expiries, also with a rule that is set again during its removal | Stricter: nothing falls due earlier than it did. An expiry of a current object that was due before its rule's removal may still land at any time after it. | |
| Removals (`removals.rs`) | Stricter, and one scene rightly turns it off. Any harmed drive still excuses any bucket. | |
| A lost leaf excuses only its drive; `has_a_drive_lost`; a date ahead excuses one version | Stricter. | |
| The scenes in `leaps.rs` that now demand 503 | As strict about dates and data. They no longer demand the write during the leap, and that cost is recorded. The part that went to another node could also be demanded to fail on the first. | |
| A survivor whose mark was lost with the registry | As strict. The old scene stays, and a twin shows that vows are needed. | |
| A repair that lacks room; saved digests; the operator's phrase; the first map; the late error's XML; DeleteBucket by its own host; the setting for nginx | As strict. Each follows a change that is meant. The repair's old case is now a plain test. | |
| Ranges of versions, old uploads, `was_any_given_up`, a dropped name after a seal, certificates, a full etcd, the removal of a rule | Stricter. | |
| All other expected failures that became plain, and the tests that moved out of `open_bugs` | Each keeps its demands or adds to them. | |

## The arguments

| Argument | Verdict |
|---|---|
| [A host that names a missing bucket](bugs/a-host-names-a-bucket-with-no-domain.md#what-is-left) | **Does not stand.** The requests are the same, but both may get an error, and the bug overwrites data. Left to try: refuse writes through any dotted host that the operator has not declared. Nobody can then be shut out by a bucket's name, as `s3.domain` itself is never taken for a bucket. |
| [Disputes after a backup](bugs/a-restored-backup-cannot-be-listed.md#what-is-left) | **Does not stand for a backup by the guide**, though it does for snapshots of running nodes. In the first run A stopped within the history of the last image's map. In the second it did not. Left to try: have a clean stop record a digest of the disk's contents in the map, and keep it past the next opening. Let a floor stand if all members' images match theirs. |
| [A disk that missed two rebuilds](attacking-histories.md#what-is-left) | **Does not stand**, but against the one rule that was tried. The runs look alike only because disks forget which branches a rebuild admitted. Nor are the two tests alike: only in the second has the other disk gone beyond the saved map. Left to try: keep admitted branches in later maps, and in each disk's timeline. |
| [A put that waits a second](bugs/one-voter-makes-a-put-wait-a-second.md#what-is-left) | **Does not stand for its own test.** It needs the third voter to be away, and there that is up and saw the second begin. Left to try: believe one voter that was never behind, from level 3. |
| [First nodes that are half of the list](bugs/too-few-first-nodes.md) | **Does not stand.** The other half sees what the first saw only because `first_nodes` is a count. Before this fix it would have waited, so the second beginning is new. Left to try: have `setup` name the first nodes, and let only those begin. |
| [A removed bucket that returns](bugs/one-old-disk-brings-a-removed-bucket-back.md#what-is-left) | The runs are alike, but a fix is left, as the entry says. To keep the objects for export and revive nothing loses no copy in either. A fellow member that is merely away could be waited for. |
| [A failed put that rots](bugs/rotten-failed-put-after-a-power-cut.md#a-third-look) | Stands for rules of repair only. The second record costs speed, which is no proof. Also left to try: believe the crashed member under `--never-restored`, as a kept vote now does. |
| [A page behind many markers](bugs/a-page-reads-every-marker.md#what-is-left) | Stands against short pages only. Left to try: the index that it names, or a count of live names in each block of the index, so that a scan can skip it. |
| [Writes during a move that is not ratified](bugs/errors-until-a-move-is-ratified.md#what-is-left) | Stands for the two members alone. Left to try, as it says: hear the disk that left. |
| [A pass of settling](bugs/a-seal-undoes-a-pass-of-settling.md) | Stands only for a pass of over two periods. It does not cover a shorter one that a seal undoes while a member is excused. |
| [The last wrong clock](bugs/the-last-wrong-clock-decides-dates.md) | Stands, and both runs get an error. The same error is left to try where only two clocks are in reach. |
| [An upload through nginx](bugs/a-slow-upload-through-nginx-outlives-its-signature.md), [a filter of dropped names](bugs/shed-puts-empty-the-table.md) | Stand. |

## What has been tightened since

The false word needs a real backup, and a stop before the disk's next opening. A missed rebuild needs a write, and no opening since unless the drive was harmed. The founding level is checked, an unknown map excuses nothing, spoilt versions need a cause, and the get's value is judged by itself.

Later, these were tried too:

| Strict form | What it showed |
|---|---|
| Keys with a zero byte, on a real cluster at level 2 | It holds: `below_level_3_a_key_with_a_zero_byte_gets_no_version`. |
| Deletes by id with the default timeouts and a seal every 300 ms | It fails on some seeds, and is an expected failure on 200. |
| `FalseWord` only if every other holder is out of reach | No seed failed, but only one of 5,200 `cluster` seeds needed the excuse at all, which proves little. **It was not kept.** A holder whose drive is merely slow counts as in reach, yet a read then goes on without it, and the manual allows that old value. The form needs a notion of a holder that was not heard. |
| `was_every_record_lost` only if the restored or rebuilt registry lacks the record | Nothing new. |

With those two forms, and the demand for a cause below, 5,200 fresh seeds of `cluster` passed, 1,000 each of `restores`, `upgrades` and `swarm`, and 600 of `forks`.

## The changes from 498989d2 to e98f8915

These were judged by a model that wrote none of them, by reading and by replaying one seed. **One was weaker, and is undone.**

| Change | Verdict |
|---|---|
| The demand for a cause of each error before a settled read was withdrawn (a1816f06) | **Weaker, and put back.** The seed for which it went fails without it too, on [a real bug](bugs/waiting-copies-stall-a-disk.md). To go by the reader's own map (9caa4cab) was right: that is the map under which the read began. |
| Uploads last twice as long in `…_that_its_abort_overtakes` | As strict. The sweep ended the upload before the race, and the scene then hung. It still waits for the stalled abort and the hand-over, and asserts that the veto came too late. |
| `buckets_may_return` in the scenes that turn machines back, and in the revival by hand | Needed: they stage a restore that the oracle cannot see, and demand that the put survives. No scene that demands no return sets it. It is **wider than it need be**, as it covers every bucket until the run ends. It should name the bucket. |
| The same after a long absence | It excuses an open bug, but the same scene without it is an expected failure. As strict. |
| The blank clone's expected failure got a spare node | As strict. Its old staging is a plain test with the same demand. That does not assert that the disk was ever recorded as lost. |
| `a_lock_stays_without_counts` got a bucket with a date | As strict for real clusters, whose buckets have dates. The fix needs one. The case at level 2 stays an expected failure. **No test** has a cluster whose only bucket was revived with no date; it would believe the leap. |
| An object counts at most three times while it is copied, where it was twice | Eased after it failed, but twice is kept as an expected failure. That fails on one seed of 24, so a change may hide it. |
| `FalseWord`, `has_missed_a_rebuild`, `has_spoilt_versions`, an unknown saved map | Stricter. `has_missed_a_rebuild` still covers later disks on the same drive. |
| The founding level | As strict as before the level could be promised. The loss of every record still excuses it. |
| The get beside a flush; the backup's metrics and refusal; both spellings of `Expect`; deletes on full disks after a restart; the new scenes | Stricter. |
