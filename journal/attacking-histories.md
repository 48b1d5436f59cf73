# Attacking the rule for two histories, and restreaming

An independent check of [the refusal to merge two histories](histories-that-both-wrote.md), and of streaming a body again when all its members have moved.

## What broke

Each of these failed on 24 seeds of 24 before its fix.

**A disk diverged though nothing was restored.** The power fails and etcd is lost. The saved maps lag a little behind the disks, as they always may. The registry is rebuilt without A, and later once more.
A then diverges, and its partitions give errors. A map has a rebuild skip everything after its copy. The first rebuild learns from the disks that its history went further, but the second forgot that, and took A's last epochs for another history's.
Now a rebuild narrows the earlier skips to what the disks showed (`Timeline::narrow_skips`). It does not if two histories were admitted side by side, or if the digests of those epochs are gone: the wide skip is then all that keeps others out.
The author's scene for innocent runs missed this, as its absent disk left before the copy was saved. The scenes are in `one_history.rs`.

**A later put was undone by a hand-over that was already running.** A lost disk's pass routes each key by the newest map, and its history was admitted only before the pass. Its node is suspended while the others are restored, take a put and rebuild.
It then gave them the lost history's write. Now a pass ends as soon as the map is rebuilt, and the disk is examined again.

**A recalled body could stay on a disk after a crash.** The sweep for the local key looked only in memory, so it missed an entry in a leaf that nothing else read. It now reads the leaf.

## What held

- Full disks open after 33,000 epochs, write a whole timeline, come through a rebuild, and take a delete.
- A late disk whose history only went further than the copy is admitted, and undoes no conditional put.
- A third history is compared with both of the others.
- The runbook's steps 1 to 4, on three real nodes whose folder was put back. The export had both lost objects, and the later put was served afterwards. The steps for keeping the other side were run only in the simulator.
  `status` also says of such a doubt that "two disks lost their writes", which is not its cause.
- By reading: a restreamed body keeps its blocks' checksums, its version and the rules for sending a commit again, and the cache never holds the local key. No scene recalls a body on a full disk.

## Cost

For a map of 65,536 partitions with a full timeline, and 1,800 disks of 110 partitions each, in the map's code alone and the development profile:

| | |
|---|---|
| The largest `AdmitBranch` | 1,061 bytes |
| All of them | 1.9 MB |
| Applying them all once, which each node does | 4.0 s of processor time |
| One disk with every partition | 573 KB |

A delta over 32 KiB goes to etcd in pieces of 64 KiB, so its limit on a request is not met. The pass over a large disk's index has still not been timed.

## The tests that the authors changed

- The scenes that moved to `two_histories.rs` allow an error, and then demand the later put. Three about floors stopped at the error. They now go through the remedy, and demand the value that is put back or the delete that is repeated.
- `steady_deletes_leave_a_pause_between_the_tries` had counted five moves against a limit of four, and its objects were then confined to one partition. Under the old setup they lay in two partitions on both seeds, and each partition waited 6 s or more between its moves.
  The limit is for one partition, so no fault is hidden. The five moves themselves did not recur.
- `a_write_of_a_lost_history_does_not_undo_one_that_was_acknowledged_later` no longer shows harm with its rule left out, as a second rule now guards it. The scene before it still does.
- The excuse `Diverged` does not ask which disk or partition, so a needless divergence would pass in a random run that restores machines too. It is invoked only after a fork or two losses of the registry, with a folder restored or a disk declared lost.
  That could have excused the first bug above. Only the staged scenes guard against its kind.
- The hold in `a_later_put_is_not_undone_by_a_body_that_is_streamed_again` is stricter than before: the later put is now made to fall inside the restream, and is demanded afterwards.

## What is left

**The members and etcd go back with their memory.** This now has its test. In one run the members take a put, and are then cut off and replaced. Their successors take a second put, and etcd is lost.
In the other, the members are replaced first, and the second put is taken. They and etcd then go back to before that, they take their put, which changes no map, and etcd is lost.
But for the clocks, every disk and folder has the same bytes in both, and no order is right in both. Nothing is restored in the first run, so an error in both would be an error whenever a disk that was away returns with an older value.

**A disk that cannot show its timeline is merged unchecked.** One that has not opened since the upgrade has none. To refuse all such disks would make an upgrade fail if etcd is lost before they have all opened.
One whose stamp is unreadable hands over as a damaged disk. To keep it closed would cost its last copies after any rebuild. That could be narrowed by reading the timeline without the stamp, which was not built.
**Later:** [such disks are now checked](disks-without-a-timeline.md).

**A needless divergence remains** for a disk that missed a rebuild, and has a write of an epoch that no admitted disk had reached. It diverges if a disk opened in between, or at the second rebuild.
By reading, so does any disk from the epochs that the first copy lacked, if the second rebuild comes 32,768 epochs later, or from a copy that was saved before the first had admitted its disks.

**A later attempt** admitted, at the second rebuild, a disk that went on with no opening from where the first rebuild's one history ended. The expected failure passed, but the rule merged two histories, and was taken out.
In one run, the first rebuild admits one history. In the other, its map is saved, it then admits a restored history too, which writes on, and the second rebuild starts from the saved map.
The second map and the late disk are the same in both, and the other disks' timelines differ only in digests that nothing can be compared with. In the second run both sides have written, so the disk must diverge in both.
`a_disk_that_went_furthest_diverges_if_the_first_rebuild_went_on_with_another_history` is that run, and failed under the new rule.

**Random runs reach this.** Two of about 23,000 seeds of `forks` stuck on it, once the oracle no longer excused every divergence for one lost leaf. It now excuses a disk with no write from after either of the last two rebuilds.
In the seed that was traced, the first rebuild had admitted the late disk's history as a second branch, and the second rebuild forgot that branch. A map that kept such branches could admit the disk. That was not built.
By reading, it needs each kept branch's writes too, and a mark that the rebuilt history descends from it, so a new field of the map. It would not mend the expected failure, whose disk went beyond every admitted branch.
