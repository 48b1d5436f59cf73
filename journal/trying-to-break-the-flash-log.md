# Trying to break the log on flash, events and lanes

A tester who wrote none of the code ran commit a88c6306 as real processes: 3 to 6 nodes with small disks, optimized, with assertions, and with kills acting as power cuts.
The client never retried a write of the load. It recorded each answer, and held later gets, listings and events against that record.

That came to about 232,000 requests, 246 kills of a node, 31 clean stops, over 45 cases of harm to a node's flash, and 15 outages of the webhook.
`cairn verify` and `cairn bench --history` checked about 31,000 more. **No answer was wrong, and no acknowledged write was lost while one copy of it was left.**

## What held

| Promise | What was tried |
|---|---|
| Acknowledged writes survive | One node and all nodes were killed under load, also during takeovers and clean stops, and on disks that were 97% full. |
| Missing, damaged, old or foreign flash is noticed | Files were deleted, swapped, cut short, rolled back, rotted and taken from another node: on one node, on two in turn, and while in use. |
| A lost write never passes for an older value | One node missed the last writes, which were then harmed on one or both of the others. Gets gave the right value or an error. |
| A clean stop needs no flash | All flash was deleted after a stop under load. |
| A write leaves the flash within a minute | After an idle minute all nodes were killed and all flash deleted. Gets failed until `accept-survivors`, and then nothing was missing. Under light load, the writes that were gone or unreadable were about 10 s old at most. |
| The runbook for dead flash works | Disks stayed untouched, and returned with the folder. `give-up-flash`, a new folder and a size of 0 did as it says. |
| Folders of commit 13063706 open | After a stop and after a kill, with plain, versioned, grouped and locked buckets and an open upload. Flash was added, and taken away again. |
| A batch delete passes no lock or `Deny`, and its answers are true | 24 rounds with 400 versions of a key, 600 entries a batch, duplicates, racing holds and kills. The `Deny` was on a prefix: a condition on `s3:VersionId` is refused as not implemented. |
| No event is missed or false | The webhook hung, failed and hung up, while nodes were killed, paused and wiped, and on full disks. But see the first find. |
| Listings of lanes are complete and in order | 1,020 listings with prefixes, delimiters and small pages, on six nodes: with one dead, in a rebuild, and as partitions moved back. |

## What did not

1. **Events can wait for a dead node, and nothing shows it.** The webhook hangs, two nodes restart in turn, and the third dies. In each of three runs, 125 to 151 events had not come 50 s after the webhook's return, while the backlog and `cairn_feed_lag_seconds` were 0.
   A working webhook and one wiped node left one event waiting too. With three nodes, neither `give-up` nor `declare-lost` sends them, and `resync` leaves out the deletes. They came once the node was back, even with blank disks, or with five nodes once it was given up.
   The likely cause is that a stand-in has only the notes in its memory, and never searches its index.
2. **If all three flashes die under load, `accept-survivors` does not make the cluster whole.** In two runs, 28 and 34 objects from some 5 to 10 s before stayed listed and gave 500. Deleting them made it whole. The runbook says only that such writes are lost.
3. **A crash doubles the flash that a node takes.** Each disk keeps a full-size `spare-` file beside its log, still 90 s later. The manual says that spares are for disks with no log.

## Not tried

Flash that hangs or fills its file system, real hard disks, cut links, an upgrade node by node, and events of expiry.
