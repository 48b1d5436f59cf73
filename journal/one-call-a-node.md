# One call to each node

At 1,800 disks, a listing made 1,800 calls and DeleteObjects six for each key. A grouped bucket took a round of all disks for every ten keys. An earlier study measured that, and tried a patch for each kind of listing.

## What was built

**`Batch`** carries up to 128 scans, reservations, commits without a body or pulls, each served as if alone. A message for scans only, as in the study, would not have served deletes, and a delete of many keys as one operation would have been a second protocol.
The transport could always delay or repeat a call, and a batch does no more. A node answers for the disks that are done within 50 ms, or 100 ms if they must flush, and the caller asks the others singly. Disks that are known to be down are not put in a batch, nor, for writes, those that are behind.

DeleteObjects runs its usual deletes inside `Node::in_batches`, which gathers their calls. It pauses up to 20 ms for the answers, so that the next calls leave together too. It has eight deletes in flight for each node: with 128 among 150 nodes, few would share a call.

**A grouped bucket** asks every disk once, and then only those whose pages ended first. Unlike the study's patch, that also works for versions. It is left out while a member answers alone, as that member is confirmed only for what it had listed by then, so such a listing is as slow as before.

**Tombstones.** After a short round the next asks for four times as many keys, and at least four for each disk. Doubling from two had changed no disk's page for eight rounds.

**Stale keys.** A disk that is catching up is told to pull up to 256 tombstones at once. Recording it as behind would be quicker, but would void its round, so that listings could keep it from catching up. Sending it the tombstones would be a new way to write.
It still makes one call to the source for each key, now side by side. This was counted in a scene, and not timed.

## Measured

150 processes of 12 disks in memory, release builds, in cpu-ms of all nodes less their idle time. The machine had 150 to 250 runnable threads on 32 cores. Each row depends on one of the changes above, but for the batches, which all use.

Old and new alternately, three times each:

| | Before | After |
|---|--:|--:|
| One folder of 100 | 67, 68, 68 | 47, 45, 43 |
| The coordinator's part of that | 17 to 19 | 11 to 13 |
| Its packets | 1,800 to 2,300 | 310 to 440 |
| DeleteObjects of 1,000 | 1,870, 1,740, 2,000 | 1,000, 660, 800 |

One run each, minutes apart, with 10,000 keys in folders of 100:

| | Before | After |
|---|--:|--:|
| The whole plain bucket | 690 | 840 |
| The whole grouped bucket | 14,200 | 840 |
| Plain: 100 folders, by delimiter | 300 | 300 |
| Grouped: one key behind 9,000 tombstones | 12,500 | 320 |
| Plain: the same | 1,550 | 2,970 |

Single runs are noisy here: the old build's folder took from 42 to 88. In the last row the overloaded machine had just had disks recorded as behind, and a development build of the new code took 670. So it shows neither a gain nor a loss.

**The aim of 25 ms for a folder was not shown.** The study measured 48 ms for the old code on a quieter machine, which would put the new at about 32. A wrong guess was that processor time does not depend on the machine's load.
Three quarters of what is left is on the other nodes, about 220 µs for each call, and was not profiled. Serving a batch without a task of its own is the next thing to try. A folder of a grouped bucket takes 1 to 3 ms.
