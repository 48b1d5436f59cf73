# The oracle forgets which member a failed put was waiting for

Kind: a wrong check. Status: fixed. Found by: fresh seeds of `cairn-sim cluster --versions always`.

## How it showed

Three seeds ended with "disk N destroyed ..., which the members lack". In each, a put had reached two
or more drives, and its coordinator died while a member lacked it and was not on record as behind.
Nobody was told of it. A later claim found it absent, and a disk that had left then dropped the last copy.
That is right: handing it over would have undone the claim.

- 322015388154696: it was on disks 2 and 8, which were both declared lost. The awaited disk 4 was drained afterwards.
- 344854586854797: the awaited disk 1 was marked as behind only after one holder had been rolled back,
  one found blank, and the third had left.
- 474523000697661: the awaited disk 5 left only after one holder had been rolled back and the other had left.

## Cause

`still_awaits_a_member` shows from the maps that a write cannot have been acknowledged. It looked for the
awaited member only among the members of the last map. And it took a disk that had once flushed the write
for a holder for ever, even with its roll-back on record.

## Fix

It also looks among the members of the write's first map, and holds them to the same condition. A flush that
a recorded roll-back has undone no longer makes a holder: a request starts over under each mark, and that
disk can then not answer that it has the write. Every caller still demands that no answer had named the
write. Cairn is unchanged.

## Test

The three seeds fail without the change and pass with it. It has no scene.
