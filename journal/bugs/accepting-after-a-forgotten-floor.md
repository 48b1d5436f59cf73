# After a rebuild that lost a floor, accepting the survivors can bring deleted values back

Kind: wrong answer. Status: open.

## How it showed

By reading, and then in a scene. A disk misses a delete and is replaced, and the members drop the tombstone. The registry is lost, and every node's folder goes back to before all that.
The rebuilt map has every partition [in doubt](../buckets-on-the-disks.md#a-floor-that-only-the-map-remembered), and `accept-survivors`, the only way back to service, serves the old disk's value.

## Cause

Only a floor, with the members that settled it, says that what they lack has been deleted. The disks keep no more than the epoch of the last rise, so a merge takes the old value for a write that the others missed.

## Attempts

None was built. This design was worked out by reasoning, and there was no time to test it.

1. Each member flushes its partition's floor, with the landmark of that history, when it settles or joins, and erases that note before it forgets the partition.
2. After a rebuild, no disk hands over until all have given their notes in the roll call.
3. The map takes the highest floor back. Members without that note count as rolled back past it, and so drop what a disk with the note lacks.

It can lose data if it is wrong. A restored registry uses epochs twice, so an acknowledged write of another history may lie below the recalled floor, and step 3 would erase it. Versions do not name their history.

## Test

`known_issue_accepting_survivors_after_a_forgotten_floor_brings_a_deleted_value_back`.

## Cost

Until then: do not restore every node's folder when the registry is lost. One current folder is enough to keep the floor.
