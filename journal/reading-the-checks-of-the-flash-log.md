# A reading of the checks that changed with the log on flash

A second reader, who wrote none of it, read the changes from a9ee660b to 417ea240. Nothing was run, so each finding below still wants a test.

## The checks

No check that existed before has stopped noticing a loss or a wrong answer. Two new ones ask less than is promised.

**The feed's check gives up too soon.** The promise lets events go missing after a restore, an `accept-survivors`, or damage to all their copies. `may_need_a_resync` is content with any two harmed drives, at any times and in any partitions.
It also counts a `declare-lost` as one more, so a single dead drive that is written off is enough. From then on a missed delete is never noticed, and `resync` covers up a missed put.
As `last_copy` skips the spool, nothing then notices a batch that Cairn itself drops. The two runs that [needed a resync](the-change-feed.md) may be of this kind. The check should count distinct drives, and only if they could have held all the copies.

**Flash that goes back unseen is excused too much.** The store's runs then take back every promise since the last checkpoint, and do not look at the flush count. But that count is the only sign that the node has of this fault.
A store that lost writes and kept its count would pass. The check should take back only the promises above the count with which the store opens.

| Change | Verdict |
|---|---|
| `LostFlash` otherwise | It needs a planted loss, or rot, and a disk that says so. An object stays excused even once it is put again, so these runs would miss a repair that fails. |
| Old seeds of the store, `without_flash` | The same runs, as flash is drawn last. |
| Autopsies with `may_lose_flash` | As strict. The operator gives up or replaces only flash that a fault has harmed. |
| `stored_versions` skips the spool, and the finale deletes late versions sooner | As strict. Each version is read first. |
| `binds_again`, `found_at`, `was_sent_anew` | Stricter, or as strict. |
| A rotten failed write over a rotten value | It excuses only an error, and both must be beyond repair. |
| `was_duly_flushed` | Wider only where most nodes have no disk. There it would miss a level or a mode that reaches none of the disks that exist. |
| The operator corrects a late count | It can hide only lateness. But it does so in every run that has an `accept-time`, whatever made the count late. |
| Pinned seeds of the cluster | Only `upgrades` seed 326805321509659 gets flash. So it is no longer the run that failed, and its two scenes are the test. None gets a feed. |
| The 100 runs with bodies in small extents | All now have a feed, and a quarter have flash. |
| Grouped buckets, and the audit's survivor | They follow the lanes. A folder with a lane in a harmed partition need no longer be listed, and that is a real cost of lanes. |
| The elevator | The tests follow the new order, and are as exact. |

Seeds have a feed in blocks of 256 in each 4,096. So a campaign of 960 seeds in a row has none seven times in ten.

## The second proof about `accept-time`

[Its two runs](only-an-operator-moves-the-time.md#a-second-proof-which-does-not-hold) do look alike. **But it does not show that every design ends the lock early.**

1. They are not the test's run, in which the clocks are put right while the nodes run.
2. To be late in both is safe, as it grants. So it weighs a price.
3. That price is put too high. Run two is no plain power cut: it has two outages, with a put and no acceptance between them. Cairn could withhold leaps only from what was written between an outage of all nodes and the next acceptance.
   Everything else would age in full, and a single power cut would cost nothing.

With a suspension for the first outage, which no node can notice, the twin is a plain power cut and the argument holds. But that is [the other issue](bugs/paused-machines-end-a-lock.md). This one can be fixed, and stays open.

## The product

**A change of tags puts the whole object at the mercy of flash.** A link writes its metadata as a chunk of the log. Once a checkpoint has the new entry, and until that chunk has moved, the loss of flash makes it a lost object, which keeps none of its chunks.
So if all three members lose their flash, an object that is years old is destroyed because its tags, retention or hold had just changed, though its bytes were on three platters.
That is the loss of three disks, and breaks no promise. But the documents say that only the write is gone, and that the platters lack at most the last minute.

**A hand-over destroys later than its recheck allows.** Nothing but the destruction may be awaited after `map_before_erasing`. Now eight or more pages are dropped after it, and each waits for the one before.
`drop_page` looks at the newest map, but does not ask `may_have_lost_since`. So it goes on although the node knows that the members who vouched have been lost. A loss takes two of them within those few flushes.
The new scene has 400 keys, which is less than one page. **Mended afterwards:** all are dropped at once. No test has so many keys.

**A platter that goes back alone is not always noticed.** The label may be of the same generation, or one ahead. The later log is then replayed, and the flush count is whole, so the disk does not count as old.
Bodies and moved chunks of that time are missing while the digests agree, until a read or a scrub meets them. That silently costs one copy. The store's random runs never roll back the platter alone.

Nothing was found in these:

- **New births.** Whatever must know a write under two births ignores the birth: a completion's fingerprint, scraps, vetting, and `put-back`. The other comparisons that were read lead to an error, another try or a repeated event.
- **`MarkNodeBehind`** only adds marks, and a **deputy's** round begins after the question.
- **A batch of deletes** checks each version's rights, and its lock under the claim.
- **`map.deltas`.** Damage shows. But if only that file is lost, the older map passes for the saved one, as with a `state_dir` that was restored. The simulator never writes deltas.
