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

| | Why not |
|---|---|
| Keep room for copies, and nothing else (not built) | The debt has no bound while two members have room, so any amount is used up. |
| A full member records the version without its bytes (not built) | It needs no room and cures every case. But it replaces the older value, and makes a version with one real copy count as held by two. |
| A "full" flag in the map, as Ceph has (not built) | It lags, "room can be used at once" would no longer hold, and it stands still while the registry is down. |
| Keep room for copies, and refuse a put unless all three members have room | It cured the scenes. But one full disk then refuses the puts of all its partitions, and the test that no single faulty node fails a request caught that in 49 of 300 seeds. I had thought it a fair price. |
| **Keep room for copies, and leave a full member behind only while both others have an eighth free** | Chosen. A cluster that fills up runs into no debt. A lone full disk does, but never two of a partition, and it keeps 1% for the write-backs of gets. |

Members are asked for room only once one has said that it is nearly full, so below 96% no put makes an extra call.

| One run each, during the kills | Gets and deletes | Of those, failed | Puts taken | Puts given 503 | Afterwards |
|---|--:|--:|--:|--:|---|
| Before | 2,682 | 37 | 367 | 12 | four disks could not sync |
| All three must have room | 5,265 | 0 | 1,022 | 679 | whole |
| As chosen, and with the new rules for rounds | 4,329 | 0 | 950 | 275 | whole |

**The price.** Puts get 2% less of each disk. While a nearly full disk is away from a cluster that is short of room, its partitions take no puts until it is given up: those are the 503s.

**What is left.** A disk that is far fuller than its peers still runs into debt. If a peer is then away, gets of what it missed work until its last 1% is used. If it crashes, it has no vote in those partitions until
objects are deleted or moved, so they depend on both other members.

**A regression, and its cure.** The outside audit then could not run its power cuts on disks that are 85% full: its 256 MiB disks now refused puts at 83%, and after that
21,721 overwrites in a row. An overwrite of up to one window that is no longer than the value it replaces now needs no headroom. Longer ones still do.
