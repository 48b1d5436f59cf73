# Attacking kept copies, presumed floors and unvouched survivors

A model that wrote none of them attacked [keeping what could not be sent](keeping-what-could-not-be-sent.md), [presumed floors](bugs/accepting-after-a-forgotten-floor.md#no-disk-has-a-note)
and `Rule::UnvouchedSurvivors`, and read the tests that had changed with them. Each fix below was switched off, and its scene run on 4 seeds.

## Four more places erased a copy that could not be read just then

In each, the fault then passes, and a readable copy would have been kept. Each scene failed on 4 seeds of 4 without its fix.

| Where | What was lost | Now | Scene |
|---|---|---|---|
| A backup is put over a member after an acceptance, before a floor has passed the put. Both voters lack it, so it was taken for a failed put | An acknowledged object | It is kept if an operator may have given it up | `it_keeps_that_copy_too_if_no_floor_has_passed_it` |
| A round copies a loss over the value before | The value to be salvaged | It is set aside with its gap | `a_member_keeps_the_value_before_a_loss_though_it_cannot_read_it_just_then` |
| A round copies a loss over the same write with an earlier `born` | The current value | Its bytes take the new version | `a_member_keeps_its_unreadable_copy_of_a_value_whose_loss_has_a_later_born` |
| A witness has a member dispute a damaged copy | A disputed value, and its intact pieces too | The same | `a_dispute_erases_no_copy_that_cannot_be_read_just_then` |

The first was also run on three real processes, with one bit of a disk file flipped for 15 s. On d2576b7 the object was gone, and `status` said "Whole". Now `status` names it, and it is served once the bit is back.
A first try lost nothing, as it restarted all three nodes, and the others copied the loss. The other scenes ran only in the simulator.

The second had a twin. A member that had not yet met the fault did set the value aside. But nobody could copy it, so the repair took it for a failed put and made it void.
A salvaged value is now no partial write, unless another member has an older one that can be read. The scene fails without that part alone.

| Option for the last three | Result |
|---|---|
| The member waits, as a hand-over does. | Not built. Where the others have rotted too, no member would vote, so no client could put the key to end the wait. |
| **Give the chunks another key or version, unread** (`Handle::link_as_it_is`). | Chosen. Nothing waits, and the ordinary repair ends it. It replaces `keep_scraps`. |

**Cost.** A value that has rotted for good takes its room until its key is put or deleted, beside its scraps, and counts as one more damaged object. After an acceptance, a restored member with a rotten failed put
of the same epochs waits for an operator, and `status` names the key. Nothing changes for readable copies, and nothing was timed.

With the fixes, 897 fresh seeds of `cluster`, 208 of `forks` and 413 of `restores` had no failure. They seldom reach these paths.

**Left.** A key has one place for a salvaged value. If an older one is there and can be read, an unreadable later one leaves only its scraps. That takes two lost puts of one key in a row. [It was closed later](a-second-place-for-a-salvaged-value.md).

## A presumed floor disputed live objects

A disk of a build before 0.1.0 presumes nothing if the rebuilt map knows of its last rise. That was read from the partitions' `floor_rose_at`. But a format-7 map has no such field, so for the very maps in question it was never known.
The scenes could not see that, as they age only the disks. With any map, the seal that follows a rebuild also overwrites the field.

It is harmless once the floors have passed the rebuild. But no floor rises during a move. So after a rebuild that had lost nothing, a disk that was joining disputed what it copied, with no doubt and no acceptance.
`an_upgrade_after_an_ordinary_rebuild_disputes_nothing_that_a_disk_is_copying` failed on 3 seeds of 4. The disk now also asks the span of epochs that the rebuild has kept (`Map::has_kept_floor`).
By reading, a cluster that was never rebuilt presumes nothing, nor does a disk of 0.1.0.

## Why no refusal closes the last row

The deleted value still returns if the disks that knew have no note, no seat and no key. Could the rebuild or `accept-survivors` refuse while such a disk shows a rise that the map lacks?

It can be seen, and is: it casts the doubt that the operator accepts. But a refusal needs a remedy, and there is none. No later map exists, or the rebuild would have used it. The earlier build and an export both give the deleted value.
So the cluster would stay in doubt for good, also in the three scenes that now end with the right answers. A flag to overrule the refusal would be `accept-survivors` a second time. It was not built.

## What held

- **`Situation`**, by reading each input of `settle` against it. It misses a veto, and whether the object of tags that were kept apart still exists. Both matter only for a write that was given up, which then stays:
  the first until its key is put or deleted, and the second until its disk is declared lost. Nothing is lost. Neither was staged.
- **The record of a loss against a conditional write**, by reading. With two voters, it is given only if two members list the write, so every quorum sees it. With fewer, no conditional write is made, and the call is fenced.
- **`begin_noting`**, by reading. It notes nothing in a cluster that has had no doubt.
- **The unvouched survivor.** It may crash, stop, lose power with the registry again, or go through a rebuild before its first round, and the partition is still in doubt (`nor_does_it_if_the_survivor_restarts_or_the_registry_is_rebuilt_first`).

## The changed tests

| Test or oracle | Verdict |
|---|---|
| `oracle/flushed.rs` | Stricter. A harmed drive must now show the version, in its twin. |
| `oracle/marks.rs` | Hardly looser. A disputed value counts as nothing, which is still a breach unless a floor has passed the write. |
| The unvouched survivor's excuse | It needs the mark, a restart of the registry and one of the node, at any time in the run. It excuses only errors. |
| `has_cause_to_wait` | Wider, and still by autopsy. It would hide a restored member that waits for a rotten failed put. `a_restored_failed_put_that_cannot_be_read_for_a_while_…` demands that it does not. |
| `a_damaged_failed_put_goes_once_…` | As strict. It demands both that the copy stays and that it then goes. |
| `a_floor_that_no_disk_has_noted_…`, `a_disk_that_took_part_in_an_acceptance_…` | Each allows an error, and demands the right value before and after the remedy. |
| `a_cluster_starts_by_itself_after_a_power_cut_…` | Its case of two destroyed disks has become a scene that demands the doubt, and then the value. |
| `unsent_copies.rs` | Sound. Its random scene has no fault that passes, so it could find none of the losses above. |
| `holds_with_and_thanks_to` | As strict. It falls back to the same 24 seeds. |

## The two added arguments

Both are in [checking the proofs](checking-the-proofs.md).

**The date that was never kept** holds. No mark that ends is right.

**The put into a removed bucket** does not hold as a proof. It says that no request is left to be given an error. But a bucket that comes back is in doubt: nobody finds it by its name, and its reads fail.
So to bring it back *is* an error in both runs, and keeps the put. What speaks against it is [the cost](bugs/an-old-disk-removes-a-recovered-bucket.md#what-is-left): removed buckets would return whenever a replaced disk does,
which is far likelier than this loss. The row rests on that choice. That the put is acknowledged cannot be helped.
