# Gets on full disks

**Problem.** Gets and deletes are promised on full disks. An outside review saw gets and heads answer 507 in three runs, and once, with disks 84% full and nodes being
killed, requests failed for 95 s. It did not find out why.

**Why no check saw it.** The store's test fills one disk. The tests on real processes filled three nodes that hold the same keys, so all three disks refuse the same put. Every cause below
needs disks that fill up *unequally*.

## Causes

I reproduced both on five nodes with one disk of 128 MiB each: eight clients put, got and deleted until 600 puts had been refused, and went on while seven kills followed nine seconds apart. A disk of
that size holds 102 MiB, so it is full at 80%; the review's 84% may well have been full too. Scenes on three disks with 300, 150 and 70 KB left then told the causes apart. Each
failed in 24 of 24 seeds.

1. **A needless write-back.** A put that two members refuse still lands on the third. A get that had fetched the bytes from that one insisted on writing them back, even after the other two had
   voted for the value before.
2. **A debt that cannot be paid.** A put was acknowledged by two members, with the full one recorded as behind. Those puts go on until a second disk is full. When one holder is then away, a get must write back
   to the full member, and cannot.
3. **Votes that never come back.** A disk that has crashed votes again after a round, and the round must copy that whole debt, failed puts included. With two such disks in a partition there is no quorum. Then there
   are no deletes either, so nothing can make room. In the scene this lasted for good, and it is my best explanation of the 95 s.

I had also suspected vows and stamps. Vows are in the node's folder, and a stamp is a tombstone, which a full disk takes.

## Options

Only the last was built.

| | Why not |
|---|---|
| Keep room for copies, and nothing else | The debt has no bound while two members have room, so any amount is used up. |
| A full member records the version without its bytes | It needs no room and cures every case. But it replaces the older value, and makes a version with one real copy count as held by two. |
| A "full" flag in the map, as Ceph has | It lags, "room can be used at once" would no longer hold, and it stands still while the registry is down. |
| Ask every member for room before every put | A round trip to the slowest of three, on every put. |
| **Keep room for copies, and ask the members that have said they are nearly full** | Chosen. It costs nothing below 96%. |

| One run each, during the kills | Gets and deletes | Of those, failed | Puts taken | Puts given 503 | Afterwards |
|---|--:|--:|--:|--:|---|
| Before | 2,682 | 37 | 367 | 12 | four disks could not sync |
| After | 5,265 | 0 | 1,022 | 679 | whole |

**The price.** Puts get 2% less of each disk. One full disk now refuses the puts of all its partitions, which used to be taken with two copies. While a nearly full disk is away, its partitions take
no puts until it is given up: those are the 503s.

**What is left.** A disk that had room when it went away can still return to more than it can hold, if the others took more than its free room in the ten minutes before it was given up. It then
serves again only after deletes, which work as long as the other two members do.
