# Checking the promises for the release

An independent check of build 38a0b3ff on real processes, [by the same method as before](checking-the-promises-with-versions.md). **It saw no loss or wrong answer. The unchanged history check failed,
because it expects an ETag that a copy onto itself no longer gave.** The machine had two to four times as much work as processors. The product was then mended, and [that check passes](#after-the-last-fixes).

## What is newly promised

| Promise | Check | Verdict |
|---|---|---|
| Deletes by id that share a claim remove only what was named, for good, and nothing locked | 484 batches of up to 300 ids on four keys, racing 11,223 puts and markers and 309 new legal holds, through 22 outages of one to all four nodes | held: 12,629 deletes acknowledged and 5,846 denied. Gets and 335 listings showed no version lost, revived or deleted past a lock. |
| A copy onto itself over 1 MiB keeps the object's bytes and ETag, and undoes no write | Two runs with more large keys and copies: 48,105 requests, with 4,415 copies onto themselves of all sizes | held |
| Recording a silent node as behind costs no right answer | The same runs: four nodes of three disks. One is killed, paused or cut off, and another as soon as it returns. | held. The second run logged 25 such records. |
| Linked chunks count once, and full disks serve gets and deletes | 42 objects in parts on disks 96% full, under copies, tags and overwrites, with six power cuts. Then six cuts right after completions, at 98%. | held: every object was read and deleted, and 42 fitted again. fa590a3d fitted 39, and 41 after 50 s. |
| One node's short `lifecycle_day` deletes nothing | A day of 2 s on one of three nodes, also with a peer killed, both paused, and the node cut off | held: all 200 objects stayed, and the job says why. With that day on two nodes 69 were left, and on all none. |
| An upgrade from fa590a3d fails no request | Below | held |
| Agreement on `upload_lifetime`, `x-cairn-if-version`, `cairn import` and `restore`, the new limits for rebuilds, puts while a nearly full disk is away | None aimed at them | not checked |

No cut fell between a completion and the removal of its parts, as far as the disks' fill showed. So a disk that counts a large object twice after a restart was not seen.

## The history check

Seed 817661 made 971,504 requests under 746 faults, and played every episode. Eleven rules held. `order` was broken 19 times, in 14 of 18 rounds.

Each time, a copy onto itself of a large object in two parts was answered with an ETag that ends in `-2`. The judge expects the MD5 of the bytes, as a real copy gives.
That build kept the ETag on purpose. **The product has since been changed back, and the judge stands as it was.**

In a copy of the judge that one rule was replaced: over 1 MiB the ETag must stay, and otherwise it must be the MD5. It still allows one answer only. That copy judged the runs above.
It also judged the first five failed histories again, with 7 of the 19 findings. It found nothing, and refused all 20 doctored copies of them.
**The other nine were not judged again, for lack of time.** The judge stops at a key's first finding, so the later requests of those 12 keys are unjudged.

## The upgrade

fa590a3d founded four nodes with etcd, at level 2. Under the check's whole mix of requests, each node was restarted as [the runbook](../docs/runbooks.md) says, and one went back to the old build in between.
A stopped node was sent nothing, and no request was repeated. `raise-level` was refused while two nodes were old, and named them. Then it gave level 3.
None of 32,873 requests failed, and every rule held. The old build then refused to start, and said why. The project's own test passes too, with `CAIRN_OLD_BUILD`.

The table of levels in `docs/upgrading.md` lacked level 3, which is mended.

## Tests that are no longer known issues

These three were read, not run. Each lost only `should_panic` and its old name, and is as strict as before.

- `an_object_is_counted_once_though_its_coordinator_goes_just_after_completing_it` has the same body.
- `puts_go_on_while_a_nearly_full_disk_is_away_and_the_others_are_well_filled` fills its disks through a helper, to the same levels.
- `puts_are_taken_after_a_node_returns_to_a_well_filled_cluster` has the same body. Its disks are small. The issue remains on disks over 7 GB, and now has no test.

## After the last fixes

The unchanged history check ran once on 2e81ed42, with seed 533797: 1,115,795 requests under 846 faults, in every episode. All twelve rules held, and the judge refused all 72 doctored histories.
The upgrade and the other runs were not repeated.
