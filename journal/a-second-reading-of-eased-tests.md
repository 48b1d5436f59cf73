# A second reading of eased tests

A wrong test may be replaced only by one as strict. This reading covers the changes to checks from f84e09a5 to 223b2bf9, thirteen earlier ones, and the new arguments that no fix exists.
It is independent of the work that it judges. Nothing was built or run, so every stricter form below is untried.

**One eased check had hidden a real bug, and would hide it again. One oracle is blind to two kinds of early expiry. No new wrong answer was found.**

## The arguments

| Argument | Verdict |
|---|---|
| [A Version 2 link](bugs/a-version-2-link-carries-unsigned-conditions.md#version-2-is-now-off) | **Stands**, while plain links must work. The bytes are the same, and a test checks that for puts. That `presigned_v2` is on by default is a choice, which the proof does not cover. |
| [A backup of 0.1.0](bugs/a-backup-of-0-1-0-diverges.md#a-fix-that-was-unsafe) | **Holds only for images that differ.** To merge equal ones undoes nothing. Left to try: admit the disks if all have answered the roll call, and all that hold each partition have the same entries. Keep the doubt, and put their writes on record, so that a late disk still diverges. One unfinished write would still need the operator's word. No test restores such a backup. |
| [The last wrong clock](bugs/the-last-wrong-clock-decides-dates.md#what-is-left) | No date is right in both runs. As the entry says, that is no proof. Left to try: 503 for every contested date. |
| [A host that names a bucket](bugs/a-host-names-a-bucket-with-no-domain.md#what-is-left) | The requests are the same, but both may get an error. Left to try: refuse also when the path begins with the host's bucket. Such a cluster is already told to set `s3.domain`. |
| [A start in a spell of zeros](bugs/a-drive-that-reads-as-zeros-is-believed.md) | The bytes are the same only while the spell lasts, and the map knows that a disk belongs there. Left to try: wait `blank_after` then too, unless an operator adds the drive. That delays the rebuild of a drive that was really wiped. |
| [A disk with no timeline, whose peers are away](bugs/a-disk-with-no-timeline-undoes-a-put.md#where-the-counters-show-nothing) | Three disks need not wait for each other for ever. Left to try: a disk answers these look-ups before it is admitted. |
| [The marker `null`](bugs/a-null-marker-repeats-versions.md), [a failed put without a quorum](a-failed-put-without-a-quorum.md) | Stand. Both runs now get an error. |

## Changes since f84e09a5

| Change | Verdict |
|---|---|
| `crowds.py`, 769 headers for 200 | As strict. It is just over the new limit, and `ordinary.py` has 632 accepted. |
| `long_copy.py`, and the test in `keep_alive.rs` | Stricter. They demand the exact length, and a wait that uses up the spaces. |
| `a_scrub_corrects_saved_digests_and_counts_that_are_wrong_and_no_others` (c6507e7c) | As strict. It still demands that the forged digests are believed at first. The format's number rose with its sample. |
| `a_lost_disk_is_not_erased_on_the_word_of_rotten_salvage` (1419fac9) | Stricter. It stages the rot on every seed, where a replay drifts with each change. |
| `tests/versions.rs`, paging by `marker()` | Right, as that is what S3's listing gives. But it no longer shows that `null` works where that is the oldest of several versions. That case should come back. |
| Fourteen expected failures that became plain | Thirteen keep their demand or add to it. That of a failed put now demands an error, and then the right value. Two take any error, and should name theirs: `a_listing_repeats_nothing_after_a_null_version_that_was_replaced` and `an_idle_drive_that_fails_only_writes_lets_no_other_node_stop`. |
| Two scenes of default locks in `leaps.rs` (4a290169) | As strict. They demand the refusal, whose cost is recorded, and still check the date and the lock. |
| `members_that_have_crashed_do_not_wait_for_a_failed_drive_that_holds_no_disk_any_more` (8ce6636a, 258e919d) | **Weaker** for a foreign drive, which an operator now declares lost. It should first demand that a newcomer takes the seat unaided. 953dc69c restored the blank case. |
| The excuse `DisputedFailedPut` (bd56c1e8) | Needed, but **too wide**. It asks only for too few voters. Cairn disputes only if the marks show nothing too, and the excuse should ask the same. Nor should it cover a version that an answer has named. |
| The operator replaces a lost disk with no successor (eb953e6f) | Needed, but **too wide**. It asks that no move has begun, and should ask that no disk could take the seat. |
| `fence_lull` of zero in the simulator | No weaker than before. But no random run has lulls, which every real cluster has. |

## Earlier changes

| Change | Verdict | The strict form |
|---|---|---|
| The finale empties a bucket that returns (05ba35be) | **It hid [a real bug](bugs/a-failed-put-brings-a-removed-bucket-back.md)**, and is unchanged. Any removed bucket may return. | A return needs a restore, a harmed drive or a disk that was given up. |
| The oracle of expiries counts every rule ever set (77966ad4) | **Blind to loss.** Random runs remove rules and keep newer versions, and nothing judges either. They draw no tags, so those are rightly left to scenes. | Count the newer versions, and note when each rule may have been in force. |
| `may_have_diverged` (1d817e9c, 610fc2d6) | **Too wide.** The simulated operator wipes each disk that it excuses, so more is at stake than an error. | A lost leaf excuses only its own drive. |
| A lost change of mode (5c3cba52) | Right for new drives. But it calls a mode lost that a node's saved map still has. | No living node may have kept that map, and no drive a record of the mode. |
| A second try at settled keys (e9c35e60) | Right that settling takes time, and must end in one epoch. But the second try passes if it checks nothing, and also forgives a key that stays unreadable with all nodes back. | Try again only after a refused lone read, and keep that failure unless the key is then served. |
| Stalls and sweeps before settled reads (3306a0ca, 2a89fdd2) | The wait is right. But any change of a key passes for a sweep, any two errors are free, and any mark in reach excuses. | Ask for the cause of each. |
| One expiry for each conditional delete (5bc909e9) | That is right: each must be due by the true time, and fit the model. But one date ahead excuses a whole name from expiring, and one harmed drive all names. | Excuse only the versions concerned. |
| 80 seeds of `lifecycle` for 160 (86f361dd) | No reason was given. | 160. |
| A hand-over with `lone_reads = false` (0ae32915) | Both orders are kept. But the expected failure lacks `all say:`, so one stuck seed would hide a wrong answer on another. | Every seed that fails must be stuck. |
| A get beside a newer version's flush (d19049bf) | Right for flash, where Cairn means to wait. The case beneath a tombstone was dropped, and [such a get does wait](checking-versions-in-the-simulator.md). That costs only time. | That case, on hard disks, as an expected failure. |
| A cache in that test (25010835) | Right. One arm cannot read while it flushes, and the test still judges the choice of version. | None. |
| A tombstone above a disputed value (4e76550e, 41ba1c6b) | Right. A fault must have brought back that very tombstone, and the value gives only errors. | None. |
| Room for a full disk at the end of a scene (296ac497, 074e8a7d) | Right for what it tests: the room comes after its demands, and the small case ends whole without it. But no test shows that a disk stays behind for want of room for mere tombstones. | The large case without that room, as an expected failure. |

## What has been tightened since

The case of `null` and the two unnamed errors, the foreign drive, the lost disk with no successor, the marks in `DisputedFailedPut`, the 160 seeds, and `all say:` in the hand-over.

Then the rest:

| Check | Now | What it showed |
|---|---|---|
| A bucket that returns | Needs a restore, a harmed drive or a declared loss before it. | Nothing new. A planted return is caught. |
| Expiries | A rule counts only until its removal is acknowledged, and newer versions are counted. | Nothing new. Two scenes leave a rule of the protocol out, and the oracle alone catches each. |
| A lost leaf | Excuses the divergence of its own drive only. | Nothing new. |
| A lost change of mode | No folder or drive may have kept it. | Nothing new. |
| A second try at settled keys | Follows only a refused read, and must serve that very key. | Nothing new. |
| Errors before a settled read | One is free only if it is `SlowDown`, or its node's map was outdated by its end. | A read began under a map in which the survivor was still marked, which the first form overlooked. A save that a fault had slowed outlasted the storm. The check now waits for that, as for a stalled task. |
| All that is due must expire | In every run, unless something is damaged, disputed or in doubt at the end. A date ahead excuses one version. | Nothing new. |
| A get beneath a tombstone | Back, as an expected failure. | [It waits](bugs/a-get-beneath-a-deleted-version-waits.md). |

A further reader checked the changes that came after. The search's new short cut and the scene of saved digests are as strict. A dropped case of two restored peers is back, as an expected failure. Two changes were wider than they need be:

- `DisputedFailedPut` took an acknowledged write for lost by a harmed drive that had only handed it over. It no longer does.
- The operator sets an unreadable drive aside if any key is beyond repair, though that drive may have another key's last copy.

The demand for a cause of each error before a settled read was withdrawn when a third seed failed it. That seed shows [a bug](bugs/waiting-copies-stall-a-disk.md), and the demand is back.
`forks` 473722292234514 is not traced, in which a disk lacks its timeline after one rebuild, and the oracle finds no lost leaf on its drive.
