# A stranger's reading

A storage engineer who was new to Cairn traced one put, one garbage collection and one shed request through the code at 3f46939, guided only by
`README.md`, `ARCHITECTURE.md` and the glossary. The protocol had changed that day. Nothing was built or run, and the other documents were opened only to check the corrections.

## Pointers

A script checked every path, function name, link and anchor in the three files, and **none was wrong**. All three traces could be followed to their ends.
But the put's trace passed over two places where it can wait: `clients/charge.rs` for memory, and `serve` in `replica/mod.rs` for the catalog. Both are now in it.

## Statements that the code or the history contradicts

Each is corrected.

| It said | In fact |
|---|---|
| README: the figures are for the "present rules for safety" | They predate [the flush note](noting-each-flush.md), which cost 9%, and [the third vote](hearing-the-third-member.md). |
| A read or a write "needs answers from two of the three" | By default two are enough only together with the registry. |
| A put "needs one flush of each disk" | A flush in `state_dir` follows it. |
| "Two replicas reserve a version" | All three are asked, in a round trip whose existence was left to be guessed. |
| A get copies its version "if too few replicas have it" | It does so for the third as well, or has that marked behind. |
| Garbage collection runs if too few extents are free | It also runs for padding. |
| One victim is chosen, and then several are indexed | Several are chosen and indexed, and then scanned one by one. |
| A reset is scheduled "when nothing points into the victim" | Uploads and readers hold it too. |
| "A restored registry cannot undo a write" | Together with a restored machine it can, as the known faults say. |
| `Put::commit`: "Done once two replicas have flushed it" | It waits for the third, or for its mark. |

The shed request's trace was true, but left one to think that its metric counts every `SlowDown`. It now names some that it does not.

## What could not be understood

| Words | What was done |
|---|---|
| "its own folder", "the nodes' folders", `state_dir` | They are one thing, which is now introduced in the first paragraph. |
| "the registry confirms the two that agree" | The registry holds no objects, so what could it confirm? The step now says. |
| "a later batch says so", "known to be old", "land on top of", "a second history" | Rewritten, with the reason. |
| "large", "small", "in good time", "stalled", "briefly" | Given their numbers. |
| "If refusing would itself take too much processor time, the refusal is delayed" | It now says how that helps. |
| "those rules", in the README | It now says what they are for. |
| member, commit, vote, controller, guard | Explained where `ARCHITECTURE.md` first needs them. |
| guard, upkeep, reservation, commit, tombstone, block, rot, padding, rolled back, turned back, on record, flush note, report, roll call | Added to the glossary. |
| In comments: "behind the fence of the map", "upload" for any put, `rescue`, and the one-line heads of `put.rs` and `commit.rs` | Reworded or explained. `lib.rs` had left the reservation out of a put's path, and `restore/mod.rs` the flush notes out of its list. |

## Left alone

These need names in the code to change.

- *Guard* names unrelated things in the frontend, in `restore/` and at the admin port. *Commit* is a call to a replica, the end of a store's upload, and the flush of a batch.
- *Reserve* is a version, free extents, and memory for small uploads. *Confirm* is said of batches, of a read's two members, of the catalog and of permits.
- `admit` is three steps of one put: shedding, authorisation, and the check of the epoch.
- `flush_notes.rs` is on the path of every put, and lives in `restore/`, where nobody would look for it.
