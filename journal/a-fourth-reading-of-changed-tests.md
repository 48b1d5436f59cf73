# A fourth reading of changed tests

A wrong test may be replaced only by one as strict. This reading covers the changes to checks from e98f8915 to 37a4b784, and the new arguments that no fix exists.
It is by a model that wrote none of them. Nothing was built or run, so every strict form and fix below is untried.

**One excuse is too wide, and covers a bug that is not listed. One scene no longer checks that a lock binds beside a wrong clock. Three arguments are no proofs.**

## The changes

| Change | Verdict | The strict form |
|---|---|---|
| `has_misread` excuses a divergence | **Weaker.** The seed's reads failed at that moment. The flag holds for good, so a fault that ended long before counts, and so does one that comes afterwards. The operator then wipes the drive. Even the seed shows a bug: passing errors keep a sound disk closed, and the known issues name only a damaged index. | Only if it misread between the opening of its store and that disk's `NoteDiverged`. Better: for such a drive the operator restarts the node, and the disk must open. List the bug, with an expected failure. A fix to try: open the store anew before ruling `LostTimeline`. |
| A leaf that is lost under a running store excuses it too | Right. The leaf is really lost, on that drive, and the store sees what `outline_in_use` does. As before, it may be lost at any time. | The same span would do for both. |
| A version's own date ahead excuses its expiry | Right, and exact. The search already counted from the later date. It covers that one version, until the date has come. | |
| `locked_hours` reads a listing | **Weaker.** It tried a delete by id, and demanded `Locked`, through a node whose only peer is a year ahead. Now no scene in `split_clocks.rs` does. In the new scene with a move, such a delete got 503 after 20 s, which is not traced or listed. | Try the delete too, and demand `Locked`. Make the case with a move an expected failure if it still gets 503. |
| The return of a bucket after a long absence | The fixed case is stricter. **Weaker** for what is left: with a peer lost, only a plain test stages it, and that demands the return. | The same staging as an expected failure that demands no return. |
| Two blank peers: a plain test became an expected failure | The change is meant, as it ends stale reads, and its cost is recorded. But the expected words are **too wide**: they lack `all say`, so one such seed hides any other failure. | Expect `all say: stuck since N.Ns: a get gives Err(PossiblyStale)`. |
| `an_upload_stays` aborts its upload | Needed where there is a lag, and a new scene shows that such an upload ends. **Weaker** where one clock is right: there is no lag, and the finale had to see the upload swept. | Abort only if `right` is `None`. |
| All clocks leap back: three expected failures became plain | As strict at level 3. Below it the bug stays, and **has no test**. Nor has a default lock after a leap back of over a day. | `an_object_stays` at level 2, and the lock after a day and a half, as expected failures. |
| A leap during the upgrade became plain | It keeps its demands. But the simulator has no `last_written_ms`, so it passes by the bucket's date, and a real node goes by its files' times. | Give the simulator's folder that time. |
| Scenes with split or corrected clocks that now demand 503 | As strict about dates and data. Each cost is recorded. Those for a start into a split and for a leap back also demand a later success. | The two scenes of a tie could demand that too. |
| Health probes and a young snapshot | The plain test has eight elections in its favour, and the expected failure eight against. The old case lay between and was left to chance. As strict together, and called only partly fixed. | |
| `put-back` needs `--fill` | Stricter on real processes. The unit tests now all stand for another bucket, so none reaches the new rule. | |
| A newcomer in `one_old_disk_…` and `a_late_revival_…`; `expect_export` | The newcomer follows a change that is meant. The export's bytes are now compared, which is stricter. | |
| An object that counts more than twice | Restaged with the same limit, and no longer needs a rare seed. The plain tests keep their limits. | |
| `known_issue_an_early_answer_names_no_version` | **No real fix would flip it**, as its stub has no id before it ends. | A long copy on real processes. |
| A cause for each error before a settled read; `was_every_record_lost`; the audit | Stricter. | |
| All other expected failures that became plain, the bad sector, and the tests that moved | Each keeps its demands or adds to them. | |

## The arguments

| Argument | Verdict |
|---|---|
| [A put that waits a second](bugs/one-voter-makes-a-put-wait-a-second.md#what-is-left) | **Still does not stand.** In the second run a client has read the version while the third member lacked it. A put or a get answers so only once that member is marked behind, and only a round clears the mark. In the first run it was never marked. Left to try, as before: believe a voter that has been unmarked since the second began. |
| [A long copy names no version](bugs/a-long-copy-names-no-version.md) | **No proof.** An early answer may still end in an error. Left to try: take the place before the headers go, and end with that error if the copy must move. |
| [A host that names a missing bucket](bugs/a-host-names-a-bucket-with-no-domain.md#what-is-left) | **No proof**, as it now says. It keeps an overwrite to spare an error, and a new plain test demands that very write. Left to try: refuse undeclared dotted hosts in clusters that are founded at level 3, which stops no cluster of 0.2.0. |
| [A put that vanishes with its note](bugs/a-kept-vote-outlasts-a-lost-note.md#what-that-left) | Stands for two lost flushes, which the promises assume away. It does not cover a rotten start of the batch or a second crash, and neither has a test. Left to try for the crash: note the doubt before dropping the batch. |
| [Two blank peers](bugs/a-restore-forgets-a-mark-and-keeps-the-write.md#what-is-left) | Stands. The two scenes are not quite those runs: in the first nobody is cut off, and the other nodes do not restart. |
| [A version beneath `null`](bugs/a-version-outstays-beneath-null.md) | Stands only for what is stored today. It names three fixes, and none was tried. |
| [A tie](bugs/a-tie-overrules-a-clock-that-was-put-right.md), [a start into a split](bugs/one-of-two-clocks-locks-for-years.md) | Stand, and both runs get an error. |
| [All clocks go back](bugs/clocks-that-leap-back.md#all-clocks-go-back), [a leap of over a day](bugs/leaping-clocks-destroy-data.md#what-is-left) | Stand against any rule of the clocks alone. An operator's word is left to try, and the bugs lose data. |
| [No room after a return](bugs/no-room-after-a-node-returns.md#what-is-left) | Stands for rules that admit puts, which is all that it claims. |
