# Measuring full disks

[The last measurement](the-main-number-on-real-processes.md) asked for 85% and got 86 to 91%, with free room still moving. This entry has what was wrong with the method, and the figures from the mended one.

## What was wrong

- **The fill was a count of objects times their mean size.** `archive`'s sizes have a standard deviation of about 1 MiB. By arithmetic, the sum of 31,000 is then uncertain by 2% of a disk of 8 GiB, and wanders by 1.4% in two minutes. Only 15% is spare.
- **Every load had seed 1**, so three runs were one sample of the traffic. A second load could not follow on one that had deleted, so each rate needed a cluster of its own.

`cairn bench --resume` now hands the objects from load to load, and each load makes new choices. The fill goes in steps until `disk_live_bytes` says 85%.
`--steady-bytes` holds it there: a new object takes its size from a shuffled deck of 256, into which dead objects return theirs. The cost is that a run sees one sample of 31,000 sizes, with about three over 16 MiB.

Two other ways were not built. Giving a new object the size of the one that it displaces would flatter the reuse of holes. Trimming the count between loads leaves the wandering within each.

## Three ways to age, of which two failed

Latencies are the p99 of get/put in ms, at 142 with the write cache off. These are single runs, of different commits, and the first and last were on a busy machine.

| Ageing, with platter's timing off | Free afterwards | Then | What was wrong |
|---|--:|---|---|
| At full speed until free room is steady (9473a2ec) | 1.0% | 3,480 requests failed in 20 s | It was steady because it was used up |
| Ending at three times the rate (e46e2925) | 8.7%, then falling | 70/1,729 | The store took the disks for flash, and kept every body in the log |
| The same with `storage.rotational` | 4.6%, and it stayed | 46/99 | |

So the benchmark passes these settings, and no others:

| Setting | Why |
|---|---|
| `cache_size` | All nodes together have 2% of the live bytes, counted once: 49 MB each |
| `scrub_every=1s`, `scrub_rate=8MiB` | A small disk would be scrubbed for a quarter of an hour a week. 8 MiB/s is its default pace; a full disk of 16 TB asks for 25 |
| `storage.rotational=true` | For the time without timing. It stays on afterwards, as only a restart could change it, which empties the caches. `--restart` does that |
