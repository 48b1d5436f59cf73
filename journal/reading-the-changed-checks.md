# Reading the changed checks

A wrong test may be replaced only by one as strict. Somebody who wrote none of them read the changes to the checks from fa590a3d to 747fa625, and three arguments that no fix exists.
The first two seeds were replayed on fa590a3d. All else is by reading, and nothing was built.

**No changed check was found to cover up a fault of Cairn's. Three need tightening, and two of the three arguments fall short.**

| Change | Verdict | Why | What it could hide |
|---|---|---|---|
| [A void is no expiry](bugs/the-oracle-takes-a-void-for-an-expiry.md) | Right, but too wide | The put failed, its one drive rotted, and its other commits came 1.7 s after the void. The only rule was for markers. | An early expiry on one drive that is harmed only afterwards, or a void of a version that a later answer names. The harm must come first, and no answer may ever name it. |
| [A drive that never had the mode](bugs/the-oracle-expects-a-mode-of-a-drive-that-never-had-it.md) | Right | n4 knew of the first attempt, in memory. But a catalog takes only what is ratified, which that was at 1.11 s, and n4 had crashed at 0.83 s. | Nothing found. No test depends on `is_record_of` alone, so it could stop matching unseen. |
| [The promised level](bugs/the-oracle-demands-a-level-that-nothing-remembers.md) | Right; not replayed | The registry, every folder and every drive go back in one instant. A raise that was acknowledged before the backup still binds. | The loss of a raise that was under way during the backup. |
| `leap_wait` of 2 s | Right | A shorter wait destroys sooner, so it excuses nothing. The days of `lifecycle` were shorter already. | A wrong default, which no test names. It should be asserted. |
| A node that lags far | As strict | The old run is kept, and must now give the right rules. With the whole map refused, it must still fail. | Neither runs below level 3. |
| A failed null version that rots | Stricter at level 3, weaker below | It demands plain answers in place of a salvaged one. | Below level 3, nothing asks any more that a client can salvage the value. That check should come back. |
| Flaky disks in `store` | Stricter | The step that now misreads did nothing on such disks. A last check is added, and no excuse. | Nothing found. |
| The rest of `sim`, `cluster` and `bench` | None weaker | Two expected failures must now pass, and `verify` checks more. `audit/` is unchanged. | Nothing found. |

## The arguments

| Argument | Verdict |
|---|---|
| [A disk without a timeline](disks-without-a-timeline.md#the-proof-for-the-run-of-that-test) | **It holds only with a wrong clock, so not for the test's run.** A put reserves a counter above all that its quorum knows. So where *x* follows the acknowledged *y*, as in runs 2 and 3, it has the higher counter whatever the clocks say. In the test it has the higher epoch and a counter that is over a second lower, and the disks show that. The runs look alike only if *x* came from a clock that was ahead. Left to try: do not believe an entry of such a disk that wins by its epoch and loses by its counter. Its price after a failed *y* would need weighing. |
| [Survivors that an earlier build accepted](bugs/accepting-after-a-forgotten-floor.md#what-is-left) | **Stands.** The disks are the same, and the value has been served. An error in both would fail live objects of a whole cluster until an operator acts, against P1 and P6. "With no fault" should read "that is whole again", as the second run destroyed two disks. |
| [The marker `null`](bugs/a-null-marker-repeats-versions.md) | **It weighs a price, and is no proof.** The two requests are the same, but no promise forbids an error in both: 400 if a live null version has others beneath it. That would fail clients that page by id over such a key. Until that is built, a wrong answer is left, which needs a known issue and a test that is expected to fail. |

## Later changes

Another reader judged four more. The wider `is_rightly_disputed` is justified, and never excuses a dispute of the last acknowledged write. The two scenes of a bucket that has come back are as strict, and the status of an abandoned batch is stricter.
`test_a_client_notices_that_it_failed_after_all` took any error, and was tightened. The reading of [a note that showed no loss](bugs/a-note-that-showed-no-loss.md) discounts only a note that the real store accepts. The two tests of weak sectors that had demanded a stalled collection now demand that the chunk stays where it is.
