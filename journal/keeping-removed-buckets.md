# Keeping the objects of removed buckets

**The problem.** A disk that had an object of a removed bucket guessed whether to erase it or to bring the bucket back. The object may be a failed put, a delete that the disk missed, or the last copy of a put that a restore hid, and the bytes are the same.
There were five ways to revive. The review of commit 13063706 counted 14 bugs in those 350 lines, ten of them made by earlier fixes. Six known issues were open, and each was one side of the guess.

**The rule.** Do neither. An object that no tombstone covers is kept, and served to nobody. `status` counts it, and an operator runs `revive-bucket` or `purge-bucket`.

## Options

Only the chosen ones were built, so there are no numbers for the others.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does a kept object lie? | On its partition's three disks, by the ordinary rounds and hand-overs. A missed delete then meets its tombstone with no operator. | Only on the disk that has it. That disk could then never be drained or replaced. |
| Does the floor show that it was deleted? | No. A hand-over treats it as in a doubt, with no floor. | Yes, which would spare the operator a purge after one old disk. But machines that are restored with their memory write below the floor, and floors rose under earlier builds with no look at these keys. |
| How do replicas tell a copy from a client's request? | They answer only a caller that knows of the removal, which its landmark shows, and take no commit. No coordinator sends a client's request then. | A new message, which a cluster in mid-upgrade could not use. |
| What if a round cannot copy it? | The round goes on. Its holder offers it again at each sweep, and forgets it only by a hand-over. | To fail the round. A disk with no room, or a source of the last release, would then cost live objects their third copy. |
| What is a purge? | A set in the map, from feature level 4. Each disk then erases by itself, as it used to at the removal. A rebuild empties the set, since disks may bring objects of another history. | Tombstones. They need room, and a coordinator that writes into a bucket which does not exist. |
| Who counts? | The sweep, which reads those keys anyway. A copy that arrives wakes it. | The counts for quotas. They leave out delete markers, and ask one member only. |

## What went

The five ways to revive, the sweep's questions to its peers, the judging in rounds, the retiring of old disks, and the lost disk that waited for an export. A disk no longer reopens a closed bucket before it copies an object, and the removal's listing no longer waits for a third vote.
Both only kept a failed put from reaching two members. A read still reopens the bucket before it shows an object.

Two things stay, and neither is a guess about objects. A disk that remembers that a bucket had come back tells a map that has forgotten it. And a registry that is restored to before a removal has the bucket, which the disks then rename and put in doubt.

## Checks

The oracle allowed a revival after any restore, harmed drive or declared loss, and any erasing in a removed bucket. It now allows a revival or a purge only after an operator's order, and the erasing of an object only if the members have it, a tombstone covers it, or it was purged.
At the end of a run the simulated operator revives a bucket in which clients miss an object after such a fault. Any other is held to have been empty, and is then revived or purged by the dice.

The usual workload seldom removes a bucket, so no object was left to the operator in 1,900 runs. With most requests sent to one that keeps being removed, 2,732 runs had 22 revivals or purges by the dice, and 14 revivals that were needed.
One of those runs failed, over the mode of versioning that a restore had lost in a bucket that still existed. Its cause was not found.

The outside scripts on exports pass unchanged, and none had a removed bucket for its subject.
Scenes that expected a revival now demand that the removal stands, that the object is counted, and that the command gives it. Those that expected a retired disk demand the same, and that the disk serves.
Three scenes went with their subjects: the sweep's wait for a hung member, the replacing of a retired disk, and the reads of a bucket that a long absence had revived. `kept_values.rs` has the first's missed delete, and two scenes of `catalogs.rs` still make those reads.

## Cost

- Failed puts, and deleted objects on a disk that was restored or replaced, take room on three disks until the command. A revived bucket can show them.
- A removed bucket's tombstones stay until the floor has passed them, like any others. Each sweep reads the index entries of all that is kept. That was not timed.
- A node of the last release takes no object of a removed bucket, so a hand-over that has one waits until two of the members are upgraded. Such a node also still guesses about its own copies.
