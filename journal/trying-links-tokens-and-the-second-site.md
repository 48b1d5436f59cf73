# Trying links, tokens and the second site

A tester who wrote none of the code ran real processes with `cairn dev --faults`, on commits 9869ba57 and d91ea265. Nodes were killed, alone and all at once, paused and wiped.
**No write was lost, and no answer was wrong.** Two lesser faults were found.

| What | Held against | Counts |
|---|---|---|
| The outside check of the promises, on new seeds, with every episode of its eleven profiles | Its 19 rules | 1,523,520 requests |
| [Copies onto themselves](linking-on-new-metadata.md) of 1 to 6 MiB: versioned, suspended, locked, encrypted, in parts, racing. One of the two runs had the log on flash. | Bytes, metadata, tags and versions, also after many times the disks' size was written, and from a rebuilt disk | 8,543 copies, 7,208 deletes by id, 41 kills, 7 wipes |
| Such copies from each kind of encryption to each | Bytes, and refusal without the key | 24 cases |
| Listings under deletes, new puts and removed markers, also with a grouping depth | A model of each name | 1,505 listings, 22 kills, 5 wipes |
| Puts and gets of 8 to 96 MiB | Every byte | 6.5 GiB put, 18.7 GiB read, 23 kills, 3 wipes |
| Read-only and revoked tokens, with five methods on each admin path | [The manual](../docs/access.md#admin-tokens), and a search of answers, traces and logs for secrets | 220 requests |
| Two sites with faults at both, the second down for 35 s, and expiry at the first | `compare`, and each version's bytes, order, tags and hold | 4,443 versions, 78 kills, 10 wipes |

## What was found

1. **`set-limit --bytes` locked a key out.** The body of a refused put was charged too, so each retry added to the debt. At 1 MiB a second, four writers of 1 MiB got six puts through, and then none in 15 s. After 10 s of silence, a get of one byte was still refused.
2. **A probe's marker could stay at the second site for good,** in two of six buckets. `compare` called it `misplaced` and exited with 3. A `resync` did not remove one that was planted.

Smaller: the access log does not say which admin command was run, and a read-only token cannot list disputes.

## What was not tried

An upgrade from an earlier release, TLS, fair shares under overload, a second site that is no Cairn, and serving from the second site. The runs did not count how many copies were links.

Since then, a1cd01db has mended the first: the same writers got 23 puts through in 20 s. Since 526695f5 no Cairn is probed, and a probe elsewhere cleans up after a lost answer. `compare` still calls a marker that is planted under that prefix `misplaced`.
