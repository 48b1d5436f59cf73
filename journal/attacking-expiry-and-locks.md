# Attacking expiry and locks

An independent check of [lifecycle rules](expiring-objects.md) and [Object Lock](object-lock.md), just after the two had been merged (4ff45f5). Its scripts are not in the repository.

## What was wrong

| Input | What happened | Now |
|---|---|---|
| A rule with the `Date` `9999-12-31T23:00:00-01:00` | That is a midnight in the year 10000. It was stored, and a node that was asked for the rules aborted. So any bucket's owner could end every node. | 400 |
| `<Filter Prefix="a/"/>`, `<Prefix value="a/"/>` or `<Filter>&#97;</Filter>` | The parser skipped the condition, so the rule applied to the whole bucket. | 400 |

Both have tests in `tests/s3/lifecycle.py`, which failed before the fix. About a hundred other odd documents and dates were refused, or read back as they were meant.

## What held

150 clients raced requests against the first half second of each pass, with a day of 2 s and the flash cache on. Nodes lost power or were paused at the same moments: one, two or all of them.

| Cluster | Requests | Faults | Versions that went | Locks that came in time, and too late |
|---|--:|--:|--:|---|
| 3 nodes | 47,000 | 20 | 7,754 | 1,304, 680 |
| 3 nodes, as slow as hard disks | 72,000 | 30 | 11,017 | 2,178, 621 |
| 5 nodes, `rebuild_after = "3s"` | 78,000 | 30 | 11,755 | 2,162, 974 |

The records broke none of these promises. The judge refused each record once its last listing was doctored to show nothing, or everything.

- Nothing expires early, outside its prefix, size or tag, over a newer put, after its tag was removed, or after it was taken out of the trash.
- `NewerNoncurrentVersions` keeps its number, and no deleted object shows again when its marker goes.
- No object that was read after the removal of its rule expired afterwards.
- No version goes under a hold or a retention that was acknowledged, be it by a rule, a delete by id or a batch.
- No get of a locked version shows an older lock. The flash cache served some of the gets.
- All that was due had gone 35 s after the load, lone markers too.

Without faults:

- 1,758 requests of five kinds of key (the first, `owner`, `write`, a prefix, temporary) changed none of six locked versions, three of them `null`. They were deletes, batches, copies, shorter retentions, suspensions and removals of the bucket,
  with bypasses in headers and queries. Neither did the console, an upload that began while versioning was suspended, or a rule that was long overdue.
- Credentials for `PutObject` alone, a presigned URL and a signed form could add no lock. Nine ways to write an object each gave it the bucket's default.
- One node's clock was 12 minutes fast, and then slow, also with a second node paused. Nothing went that had five minutes left. Of 600 versions of one name, exactly the 86 locked ones stayed.

**Not tried:** cuts, wiped or restored disks, full disks, and the aborting of uploads.

## The oracles

No older check became weaker in a run without rules or locks. The tests that expected 501 for locks now expect the real answers. Two gaps remain.

- The oracle of expiries allows one after *n* days, and not only from the next midnight. Unit tests and the runs above cover the rounding.
- It counts every rule that was ever set, and knows no tags or numbers of newer versions. Only scenes cover those in the repository.

## The check of the promises

On a release build of 4ff45f5, with three to six times as much work as processors: 504,924 requests and 651 faults. No answer was wrong. **One round did not heal**, as a failed put rotted while one member was behind and the other had crashed.

That is [a known issue](bugs/rotten-failed-put-after-a-power-cut.md#what-is-left), and the code that decides it has not changed. The episode alone then passed 28 times of 28, and 33 of 33 on a build from before these features.
With one member made to lag, it failed at once on both.

Of 24 staged cases, 21 passed, and `crash-in-flight` and `last-commit-rots` could not be staged at the first try. **`overload` failed** in three rounds of four: too little was served, or too many failures were not `SlowDown`.
Two of its rounds were then run side by side with the older build. The table has the share of the usual rate that was served; the case asks for half.

| Objects | Older build | 4ff45f5 |
|---|---|---|
| 64 KiB, four pairs while the machine grew quieter | 64%, 47%, 53%, 64% | 30%, 40%, 52%, 64% |
| 800 KiB, one pair | 93% | 70% |

So the two are alike on a quieter machine. On a starved one the newer did worse in each of three pairs, which is too few to tell a regression from chance.

## Again, on aca931b

- **The check of the promises:** 1,523,166 requests and 820 faults. No answer was wrong, and every round healed. **One delete got 507**, of an absent key on disks that were 94% full.
  That fits [a known issue](bugs/deletes-of-absent-keys-fill-the-headroom.md#deletes-that-free-nothing). The abort of an upload with no parts got 507 just before it.
- **`overload`** passed all four rounds, in one run. Nothing had been done about it, so the failure above stands.
- **`crash-in-flight` has no result.** Its second try, on 4ff45f5, was still running after 800 s. `last-commit-rots` passed at its second.
- **Expiry and locks:** 70,000 more requests and 28 faults. One overdue object was read 8 ms after its rule's removal was acknowledged, and was gone later. The other 119 of its pass had gone by then.
  The manual allows that for a delete that was on its way. The record fits that, but cannot prove it.
- **Usage and quotas**, in those runs. Of 3,153 counts of a bucket that nobody changed, ten were too low and said so, and the others were exact. No put got into a bucket at its quota, and none was refused one byte below it.
  Refusals began and ended within 6.5 s. The counts matched the listings after the faults, a restart, a power cut and a wipe. No split was tried.

Two oracles were changed for [rare seeds](three-rare-seeds.md), and were only read. Each now passes one case that it refused before.

- That of expiries skips a tombstone which does not follow the version's own entry. Every expiry's does, so none escapes. It could also have demanded that the version had been given up.
- That of last copies lets a disk drop a version that two further drives then flush, before any answer names it. So no acknowledged or read version is excused.
