# Reading the checks that changed with the second site

A model that wrote none of the changes read every change of an existing test, scene, model bound or oracle from 4390e18b to b77d8d35, one proof, and four changes of the product. Nothing was built or run.

## Checks that are weaker

| Change | What it could hide | What would restore it |
|---|---|---|
| 925b4503, `was_displaced` | It excuses a drop at any level, with a quorum, and of any kind of write. Cairn displaces only plain writes, at level 4, with no quorum. A 404 or a 412 names no version, so a failed write that was seen only by those counts as untold. Its drop then shows only if a later read falls in between. No acknowledged write is excused. | Demand those three conditions. **Done afterwards.** |
| bdcc05f9, two scenes and one search of the horizon at level 3 | Its code is the same at every level, so its removal still shows. But at level 4 it covers [a put that is born anew](bugs/a-put-that-was-sent-again-looks-failed.md) after the tombstone that replaced it, and no test shows that need. A deleted value could come back. | A scene at level 4 with such a put, which fails without `Rule::Horizon`. |
| bdcc05f9, the put that spreads from a new member | At level 4 a claim is still finished beside a put that is damaged. No scene has that. | Run it at level 4 too, without `Rule::FailedPutsBeforeEachBirth`. |
| b77d8d35, a dispute above a put that was sent again | Only an error, and the argument holds. But it no longer takes a second version, so it excuses this dispute in a bucket with no versioning too. | Demand that the bucket has versions. **Done afterwards.** |
| 06b19fb5, the feed's count of lost drives | Stricter for one drive that dies and is declared lost. But all declarations used to count as one. Now two sound drives count as two, even if both orders were refused, and that turns off the checks for missed events and unsent objects. | Count a drive only if a map had it as lost. **Done afterwards.** |
| aca7161f, the finale accepts the time | Only uploads that expire late after an outage, in scenes with a long `upload_lifetime`. That lateness is by design. | Nothing. |

## Checks that are as strict

- **Stricter:** 8c77850e, 590c6d0e, 6e53fa50, the roll call and `yields_to_a_failed_put` in 925b4503, and the model's sign of a failed put. Each expected failure that became a test keeps its demand. 60a22338 only moves code.
- The put that was read (3221b0c6) no longer waits for the claim to be finished, and still fails without its rule. Its run is [still possible at level 3](bugs/a-put-that-was-sent-again-looks-failed.md#what-is-left), where it now has no test.
- Leaving out `SettleBeforeConditions` now leaves out the last search too (3d82d230). That search is only for null versions, so `a_failed_put_does_not_cover_a_later_conditional_one` still shows the need for the first alone.
- The removal of a rule behind the members' backs still fails without its barrier, though `TimeCount` crosses the divide.
- The counts of pages and of rounds over tombstones (901d5003, 4d5bb98b) are the same. The pace of copies, the sure time's unit test and the fence of a key's limit follow rules that changed on purpose.
- Links take 70% of the copies onto itself in fresh seeds, and the sink has one more way to be slow. The older paths keep the rest.

## The proof about `accept-time`

[It](only-an-operator-moves-the-time.md#a-pause-of-the-machines) was put [the usual questions](checking-the-proofs.md). **It does not hold**, so the issue stays among those that are not fixed yet.

1. The two runs are the same to every node.
2. The test is both at once, as its pause is staged by doing nothing. So it contradicts `an_outage_that_costs_the_registry_stops_no_put`, and one of the two must change.
3. But to be late in both breaks no [promise](../docs/promises.md). Only the manual says that the command ends the lateness, and after two outages it already does not. Unlike a false `trust-registry`, the operator is right in all that is asked, and a safe command would still be of use: it lets puts go on, and makes new objects timely.

**A fix.** `TimeCount::accepting` withholds the whole leap from all earlier dates. `Withheld` can say that already. An older object is then late by the longest such leap, and never younger than if it had been written at the acceptance.
A second word, that no machine was paused and no clock was behind, could end that lateness. What is left would be an operator's false word, for which there is a proof. [That was built](only-an-operator-moves-the-time.md#the-operator-says-which).

## The product

- **A put that is unreadable during the search** can be read later and then lost. [That is now fixed](bugs/a-put-that-was-sent-again-looks-failed.md#a-put-that-was-unreadable-just-then).
- **57955777 makes a false sign of failure cost more.** It drops the put from all members, where the older rule dropped only a lone copy. Its guard against puts from before level 4 is `level_raised_at`. That is 0 after a rebuild from a map older than the raise, and it comes before the raise is ratified. `recall_level` [now notes its own epoch](bugs/a-put-that-was-sent-again-looks-failed.md#which-puts-are-from-before-level-4).
- No loss or wrong answer was found in linked copies (bc32010e), listings that leave out deleted names (4d5bb98b), or the claim that passes a lost one (8adf0c89). `SharedBeside`, `ScanObjects` and the displacing all wait for level 4.

## Three later changes

Other readers checked these, by reading.

- **The folder that outgrows its lanes** (09b4b206) and **the mark that outlasts a lock** (19dbbd53) are as strict as before.
- **The mark that is not passed on** (622d9f1b) is nearly so. On one seed of 24, the put met a new epoch and was marked on purpose; that seed now tests the inheritance of that mark. The reader notes that no commit had gone out in the old epoch, so the mark was needless there. It costs downloads, and never gives stale bytes.
