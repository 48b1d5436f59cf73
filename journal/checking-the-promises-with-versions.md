# Checking the promises with versions

An independent check of builds 50a9a500 and 82d93029, [by the same method as before](checking-the-promises-again.md). **It saw no loss, wrong answer or panic. Six staged cases fail: five with errors, and one with an aborted node.**
The machine had two to seven times as much work as processors. Only the unchanged history check was repeated after the last fixes, and every rule held.

## What is newly promised

| Promise | Check | Verdict |
|---|---|---|
| With versioning, a key's requests keep every promise | The twelve rules, on a versioned bucket | held |
| A version keeps its id and bytes until it is deleted by id, and then stays away. Listings show it in order, and no refused put. | New rule `versions`: 155,000 reads and 57,000 deletes by id, and a whole listing after each round | held |
| A lone disk that has missed nothing serves keys that are two periods of `seal_every` old | New rule `lone`: 14 outages of two nodes under load. Case `survivor-alone`. | held |
| A lone disk that is behind, is restored or has a failed put gives no wrong answer, and acknowledges nothing | Three new episodes; rules `order` and `quorum` | held |
| Large bodies in small extents outlast power cuts, rot and full disks | The twelve rules, with `storage.rotational` | held |
| Data of 0.1.0 opens whole | The same, after an upgrade under load | held |
| No new assertion ends a node | Rule `died`, and a search of the logs | held |

## The runs

The unchanged check knows neither versions nor hard disks. So an extended copy ran beside it, always with `storage.rotational`.

| Build | Run | Seed | Requests | Faults |
|---|---|---|---|---|
| 50a9a500 | Unchanged | 537235 | 349,637 | 531 |
| 50a9a500 | Full disks, rot, lone disks | 30439 | 299,912 | 250 |
| 50a9a500 | Versions: old disks, failed writes | 382402 | 275,991 | 249 |
| 82d93029 | Unchanged | 675041 | 722,611 | 724 |
| 82d93029 | Upgrade of full disks | 626729 | 293,865 | 94 |
| 82d93029 | Upgrade, then versions: moves, rot, lone disks | 844295 | 506,221 | 186 |
| 82d93029 | Large puts and power cuts on full disks | 787314 | 120,316 | 18 |
| 2676e8de | Unchanged | 97183 | 1,692,202 | 836 |
| 11348a9b | Unchanged | 187085 | 2,375,294 | 839 |

The rule `versions` at first missed 407 versions in a listing. All were written after it, so the rule was wrong. It was corrected, and the same histories were judged again.
It refuses a doctored history with a lost, revived, misplaced or altered version.

## The staged cases

Of 38 cases on 50a9a500 (answers, stalls, recovery), 34 pass. So do 15 of 17 others on 82d93029.

- `survivor-behind` and `registry-down` fail as before: no right answer can be known.
- **`no-majority` and `no-majority-late` passed at 0.1.0, and now fail.** Three of six nodes die, a fourth crashes, and every key that could be read before the crash must be read again.
  That now includes keys with one member, and [a lone disk that crashes serves nothing](bugs/a-survivor-that-is-alone.md#what-is-left). In a run of the first that recorded the members, the 17 keys that failed were
  just those with only the crashed one. All 67 with two or more were read, and after `declare-lost` so were the 17. The cases were left as they are.
- **`overload` fails** with objects of 1 MiB: it served 52 gets and 4 puts a second, where it can serve 23 and 26. It was run once, on a busy machine, so this may be [the known starving](bugs/puts-starve-on-a-node-short-of-processors.md).
- **`crash-in-flight` fails**, also on 091a224b: a node aborts for want of memory. The case allows 6 GiB of address space. The node held 0.7 GiB, but slow disks had made it start 91 threads, and glibc reserves 64 MiB for each.
  With `MALLOC_ARENA_MAX=8`, 109 threads took 1.7 GiB. A build near 800fa047 reached 62 threads and 5 GiB, and did not abort. Those two runs were stopped early, and give no verdict.
  Nor did the very first try: the script waited for its idle clients for 13 minutes, as it does when it cannot stage the case.

Not checked: suspended versioning, the rights to versions, deleting the current version by id, listings of versions during faults, and real drives.
