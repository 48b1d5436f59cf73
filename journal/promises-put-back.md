# Promises that were dropped, and pages that disagreed

The review of commit fa590a3d listed where the manual promises less than it did at d2576b7, or less than its user requires, and where two pages contradict each other. A promise was to be put back unless the user, S3's own behaviour or a fix for safety had asked for the change.
Each row was held against the code or an existing test, by reading. Only the largest object was measured.

## Dropped or narrowed since d2576b7

| Promise | Verdict |
|---|---|
| One disk answers no read | Stays changed. The user wants a put readable while one disk that flushed it survives. |
| The third limit, with `lone_reads` | Stays. It follows from that, [with a proof](../docs/known-issues.md#a-machine-was-restored-with-its-memory-though-that-was-ruled-out). |
| No promise depends on a clock, but for one case after a restore | **Put back.** The old case is mended. The one that is left takes a disk with no timeline. Expiry and locks go by clocks, and are not in that table. |
| Other wrong answers are bugs | **Put back**, also for those that cannot be fixed. |
| A restore gives no old value | It stands by default. `--never-restored` is an operator's word that there will be no restore. |
| One order for all requests of a key | It stands for every request that d2576b7 had. The two exceptions are about versions, and were not attempted here. |
| The audit allows three limits and no others | **Put back.** `audit/judge.py` has the one excuse that it had. |
| Whole within four minutes, and no read silent for a minute | **Put back**, as demands of the audit, which they were: `PATIENCE_S` and `HANG_S`. |
| A survivor that is not behind is copied with no operator | Stays narrowed, for safety. A registry that went down with it may have been restored to before a mark. |
| The causes of errors | Diverged disks stay, for safety: [merging two histories lost puts](histories-that-both-wrote.md). Errors with no restore, and on full disks, count as bugs and not as limits. |
| Deletes go on on full disks | S still says so with no exception. A refused delete marker is a bug of the headroom, and is not mended by this change. |
| A request is honoured in full or refused | **Put back** for all that S3 acts on. S3 itself ignores unknown parameters, and several ranges or a malformed one. |
| A copy onto itself keeps changed tags | **Put back.** `a_copy_onto_itself_keeps_the_tags_that_were_set_while_it_ran` |
| No condition is judged on a possibly stale value | **Put back.** `nothing_that_depends_on_a_disputed_value_takes_effect` |
| A repeated completion succeeds | Stays narrowed for older builds' objects, for safety: [a false list got 200](bugs/a-repeated-completion-has-unchecked-claims.md). |
| Conditions on dates are honoured | Stays, for safety: [409 takes the place of a wrong answer](a-bound-on-dates-marks-an-object.md). |
| Version 2 links take several overrides and headers | Stays, for safety: the signed text would have two readings (`one_reading.py`). |
| The token's delays, and comparing in constant time | **Put back.** See `admin/token.rs`, `signing.rs` and `guard/sigv2.rs`. |
| Clusters of c8219df can be upgraded | Stays dropped. It is an old format. |
| `10M`, `16G`, and `+` in a copy's source | Stay changed. The first [are ambiguous](refusing-what-is-ambiguous.md), and S3 reads [the last as a space](bugs/a-plus-in-a-copys-source.md). |

## Pages that disagreed

| About | Verdict |
|---|---|
| Buckets in `/metrics` | The stronger is true: they need the token. `the_metrics_name_a_bucket_only_to_the_holder_of_the_token` |
| Reads that never need etcd | The stronger cannot be true, as only the registry shows that a lone member has missed nothing. The help and the settings now say "most". |
| Listings from one member | The stronger is true. The protocol's page is mended. |
| Wrong answers that are not fixed yet | They are bugs against the stronger, and the promises now name both lists. |
| Two histories cost only errors | The stronger cannot be true if all in reach was restored. The page now links to that proof. |
| Delete markers on full disks | The stronger stays the promise. See above. |
| Formatting a disk | `replace` on a diverged disk is an operator's choice between two histories. `dev` lacks [one guard](bugs/replace-erases-the-last-good-copy.md), which **could be added and was not**: the simulator's layouts rest on the same setting. Both are now named. |
| *Lost* is for ever | Both hold: nothing waits for it again, and it may be taken back. The page and the help now say that. |
| `check-disk` on a running node | The stronger is true for a disk that does not serve. The page and the help now say that. |
| What a `write` key can destroy | The stronger holds while versioning is enabled. While it is suspended, S3 too replaces the `null` version. |
| 93% and 98% | Both hold: the first is of the drive, the second of the capacity that this leaves. The store's page now says so. |
| Every known issue has a test | Not yet true. The entry on TLS 1.3 is fixed, and each of the others says that it has none. |
| A write with no answer | The stronger is true. `verify` allows more, as it cannot see a hang-up arrive, and now says why. |
| The largest object with extents of 1 MiB | 500 MiB was stored, and 510 MiB got `EntityTooLarge`. Both pages now say 500. |
| Lifecycle rules among the operations | Added. |

## Less than the user requires

None of these was weakened further. Where a row is a known issue, that page has its state.

| What the manual adds | Verdict |
|---|---|
| A request may fail; honest flushes, memory and nodes | As at d2576b7. The user allows errors, and asks for crashes and not for lies. |
| A lone disk that is behind, has crashed or has no registry does not serve | For safety: its answer may be stale. |
| Two disks lost and the third behind | For safety, likewise. |
| Errors from two healthy disks | Known issues, or for safety where one is behind and the other has crashed. |
| A rotten failed put hides a value | A bug, and no limit of the promises. |
| The three limits | As at d2576b7. In each, no machine in reach has a trace of the write, or somebody has asked. |
| Stale reads after restores | Known issues, with proofs. |
| The same with one machine's memory | A known issue, with a proof. It is the price of the user's first promise. |
| An abandoned write | A known issue, with a proof. |
| Listings of versions are weaker than one order | The user asks for one order of puts, gets and deletes, which they keep. S3's listings are no snapshots either. |
| A false 304 | Within a second and after a delete by id, as in S3. After `forget-future-dates`, somebody has asked. The rest is a known issue. |
| Data of old builds | Known issues. |
| A removed bucket returns | For safety where it may hold a last copy, and a known issue where it does not. |
| Damage in mid-body breaks the connection | HTTP has no other way, and that is an error. |
| 503 is "unknown" | The user's "refused" means not acknowledged. It lets such a put appear whole or not at all. |
| Room for rebuilds at 85% | No design stores more than fits. Refused puts are bugs. |
| Nothing is served after a power cut that takes etcd | For safety: a restore looks the same. |
| Conditional writes with one node away | Bugs against S, but for a failed put that may lie on that node. |
| P6 says "votes", and the user "votes or answers" | Not changed. A disk that has only missed writes has lost none that it promised, and P5 says when one may answer alone. |
| Unfinished uploads in a late backup, or under rot | Known issues, with proofs. |
| Keys and rules can be lost with etcd | Mended by `save-settings` in the guide's backup. `accept-survivors` is the second limit. |
| `dev` formats unasked; three nodes lost | See above. Three copies do not outlast the loss of all three. |
| The registry is waited for | For safety: it cannot be recomputed without every node. |
| An object lies whole on one disk | Not changed. The user's 2 GB fit with extents of 4 MiB or more. |
| What the simulator leaves out | Real processes test those parts. No real hard disk has been measured. |
| Replay, and the flush of `state_dir` | The log is the data's own, and no separate journal. The file is for safety: it shows an old disk. |
| Six steps for several machines | Not changed. It would be a feature. |
