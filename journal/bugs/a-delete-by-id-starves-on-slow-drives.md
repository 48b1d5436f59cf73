# A delete by id starves on slow drives

Kind: hang or crash. Status: partly fixed. Found by: a fresh seed.

**How it showed.** In `cluster` seed 533591213463478 a version could not be deleted for 128 s, in 23 tries. Drives took up to 100 ms, with a timeout of 500 ms and `behind_after` of 1 ms. No answer was wrong.

**Cause.** A failed delete by id is usually finished by the next writer, and its repeat finds nothing to do. Here an operator had accepted a survivor. A version from before that needs a tombstone even if it is absent, so once the floor had passed the last tombstone, each repeat needed a whole claim. The tries failed in three ways:
1. A delete waited one timeout for its turn, behind one that may keep it for six. Thirteen tries ended as `Overloaded`.
2. Marks and rounds restarted a claim's commit until that one step timed out. Only a delete of the null version [went on after that](../fresh-seeds-after-three-features-met.md#two-more-causes).
3. The epoch ended while the tombstone was committed. The proposer then found it written, and still tried to have an empty claim chosen, until its time ran out.

**Fix.** A delete by id waits three timeouts for its turn, and goes on after a step of its own claim times out. It is done once its claim has been chosen, is still its own under a new ballot, and a quorum read finds the version gone. Lifecycle expiries share the first two changes. Other claims are as they were.

| Deletes by id in the finale | Succeeded | `Unavailable` | `Overloaded` | Failed |
|---|--:|--:|--:|--:|
| The seed, before | 52 | 71 | 60 | 72% |
| The seed, after | 64 | 17 | 38 | 46% |
| 116 seeds with these three settings, before | 999 | 91 | 338 | 30% |
| The same, after | 1,076 | 59 | 78 | 11% |

The changes were measured only together. They make a long run of failures rarer, and do not rule one out: a claim must still be chosen and committed in one epoch. The third was checked by reading and in the simulator, and not in the model.

**Test.** `deletes_by_id_that_queue_for_one_name_get_through_on_slow_drives` replays the seed. The fix changes that run, which no longer accepts a survivor, so the table is the better evidence.

**Cost.** No more calls for a delete that is not interrupted. One that fails may take longer to say so: two more timeouts in the queue, and the further tries that a delete of the null version already had.

## What is left

Single tries still fail. With those settings and a seal every 300 ms, one of twenty deletes failed on each of 24 seeds: `known_issue_deletes_by_id_fail_if_an_access_takes_a_fifth_of_the_timeout`.
None fails in `with_the_default_timeouts_and_few_seals_no_delete_by_id_fails`.

With the default timeouts but those seals, 5 of 24 seeds had a failure: `known_issue_deletes_by_id_fail_if_an_access_takes_a_third_of_the_time_between_seals`. In the one that was traced, a seal passed the ballot while the name was read, so the claim was refused. The proposer then found no claim of its own, which a rival might have finished, and gave up with time to spare.
To start again could delete a null version twice, with a put in between. Telling the two cases apart changes the protocol, and was not tried.
