# Fresh seeds after three features met

Versioning, lone reads and small extents had been tested apart. An independent check ran them together. Of the first 2,990 `cluster` seeds 13 failed. No run gave a wrong answer outside the stated limits.

| Failure | How often | Cause | Change |
|---|---|---|---|
| A delete by id is stuck | 8 of 2,990. After the first fix, 1 of 4,068 | On slow drives a claim's own marks end its epoch. Each new try, through another node, spent its time on finishing the last. | See below. |
| A settled key is refused | 5 of 2,990 | A sweep voided a failed completion, and so rewrote the key during the outage. | The oracle was wrong. It now demands such a key after the outage. |
| The same | 2 of 3,305 | A pass of settling took 0.4 to 0.7 s, with a seal due every 0.3 or 1 s. A new epoch voids a pass. | **A looser check:** slow drives get a second try after 10 s. P5 states the condition. The default period is 600 s. |
| A put ignores the bucket's mode | 1 of 3,305 | Everything was restored, which is the first limit. The oracle also wanted a drive that was added later to have gone back. | It now leaves such drives out. |

Keeping a pass across epochs when every seat has the key would shorten settling. It changes a modelled safety rule, and was not tried.

## The stuck deletes

These runs all had 100 ms drives, no index cache, a timeout of 500 ms, `behind_after` of 1 ms and seals every 300 ms. The samples are too small to rank the options by stuck runs.

| Option | Stuck | Waits that ended in a mark, per run |
|---|---|---|
| As it was | 2 of 116 | 122 |
| A: a claim waits longer for slow members once it has marked one, or adopted a claim | 0 of 151 | 50 |
| B: three timeouts for its tries | 0 of 129 | 85 |
| A and B | 0 of 148 | 45 |
| Every delete by id waits longer, even for a tripped member | 0 of 156 | 40 |

The last would hold up deletes whenever a node pauses. A and B were chosen, A narrowed to buckets with versions and B to deletes by id. Such a delete may now try for six timeouts before it fails.

## What is left

With all changes, 4,525 `cluster` seeds, 576 `forks` and 633 `upgrades` passed. With the slow settings above forced, which one seed in 432 draws with versions, two failures remain. Neither has a test.

- A delete of the null version stuck in 3 of 904 runs. In the two that were traced, it competed with another delete of its name. With one delete at a time none of 1,160 stuck, but that only eases the test, and was not kept.
  All the options above together still left 3 of 790.
- A settled listing was refused even on its second try, in 2 of 2,854 runs across those three builds. Its cause is not established.

## Two more causes

Traces of those three runs showed why only the null version stuck. A failed delete of any other version is finished by the next writer, and its repeat then finds nothing to do. A delete of the null version needs a claim of its own each time.

- **Writers did not wait their turn.** A queue answers after one poll, and the writer allowed only `behind_after` beyond that. At 1 ms it took every queue for a silent member, and sweeps outbid the client. It now allows a 25th of the timeout, which changes nothing at the defaults.
- **One step's timeout ended the whole delete.** A delete of the null version now goes on as if it had been outbid.

| Deletes of the null version after the first 20 s, in 40 runs with the slow settings | Failed | Succeeded |
|---|--:|--:|
| Before | 104 | 60 |
| With the first change | 100 | 62 |
| With both | 52 | 63 |

So the first was a real flaw, and not the cause that it seemed. Half as many tries fail with both, which makes a long run of failures rarer, and does not rule one out.
Skipping the tombstone where none can be needed was considered. It would not help a suspended bucket, and changes a safety rule.

With both, no delete stuck in 2,110 such runs; with the first alone, 2 of 2,916 did. Three runs of those 5,026 stuck on a get of a damaged version. A slow quorum made it go on alone, and a damaged copy made it start over. It now goes back to the quorum.

The refused listings had one cause in the two runs that were traced. The member had a quarter of the timeout to look up which entries are committed, and was not asked again. It now has the whole, and both runs pass.

The shifted timings also exposed an older loss, on seed 21 of `tags_that_an_earlier_release_kept_apart_come_back_with_their_object`. A late disk handed over the tags 15 ms before their object, and a sweep erased them as orphans. Tags now go after the objects.

One build failed `no_request_through_the_other_nodes_fails_or_takes_a_second` on seed 4: a put waited 0.94 s for its date's second to end, and then 55 ms for a mark. Later commits changed that run. Nothing was mended.

## A wrong answer, found later

Seed 449225397457018 was not linearizable. A conditional put took its ballot and sought failed writes while versioning was suspended. It read the name just after versioning was enabled, and so took an id above every write of the old mode.
Two of those had begun after its search. They were read, and the put then landed above them, though it was answered with an error. Such a put now fails before it proposes anything.

Seed 424789376242822 made a version go back, with no wrong answer. A claim to delete the null version no longer expired, and was carried out after a later tombstone had been dropped. It now counts as done once the floor has passed its birth and the key is absent.

## Earlier changes of the oracle

These were judged by reading.

- **`has_all_gone_back`** is right in intent, and was too strict, as above. It is slightly loose too: it ignores the nodes' folders, and counts a machine that died after the wrong answer.
- **`was_passed_over_by_name`** copies the product's test for a later claim, so it cannot catch a mistake in that. It never excuses a version that a client had been told of.
- **Ignoring a version once a limit applied** is sound: the history up to then is checked in full, and the register's own check goes on. All null versions of a name share an id, so one lapse hides the later ones from the stack check.
- **Tags without an id as two steps** matches the promises. The order of the steps is not enforced, and an answer with no write skips the first.
- **A patience for each delete** lets the whole take longer, and still demands every delete. It caught all the stuck runs above.
