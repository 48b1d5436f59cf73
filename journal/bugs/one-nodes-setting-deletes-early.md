# One node's setting deletes objects and uploads early

Kind: lost data. Status: fixed. Found by: reading.

## How it showed

In a scene, one member had a `lifecycle_day` a hundredth of the others'. It deleted an object that had days left. A short `upload_lifetime` on one node did the same to uploads.

## Cause

One member judges what is due, by its own settings. The claim then checks that the object is unchanged, and not its age.

## Fix

A node asks four others for the setting, as it does for the time. A day that is not the real one counts only if both medians equal it. An upload goes only if it is older than the upper median too.
Only the last option was built.

| Option | Why not |
|---|---|
| Keep the day in the map | Somebody must set it. If a node does, one node is enough again. If an operator does, `cairn dev --set` stops working. |
| Members check the age of each expiry | It needs a new field in every claim. |
| Take the longest day | A longer day moves midnight, so an object could go up to a day before its announced date. |
| **Ask other nodes** | Chosen. |

## Test

`one_node_with_a_short_day_makes_no_object_expire_early` and `one_node_with_a_short_day_or_upload_lifetime_ends_no_upload_early`. Each also runs without `Rule::LifetimesAreAgreed`, and must then fail.

## Cost

- A node with the real day asks nobody about it. An upload that is due costs four more small calls.
- Below feature level 3 nobody can be asked. The day is then the real one, and one node's `upload_lifetime` is still enough, as it is for the older nodes beside it.
  A first version kept uploads for seven days until the raise. That ignores a setting which all nodes share, and the `upgrades` simulation refused it within 23 runs.
- The odd node still computes `x-amz-expiration` by its own day. `cairn admin jobs` shows that its setting is ignored.
- Two odd nodes that reach nobody else agree with each other, as two wrong clocks do.
