# A home for a bucket's settings

## The problem

Public reading and CORS rules each had a field, a change and a method of their own. The catalog covered both by counting withdrawals: a map that lacks one loses the
privilege altogether. That is right for an expiry rule, which must not come back. It is wrong for versioning: a restored map that turned it off would serve the old null
version, and let a delete destroy data. So a setting needs one of two rules, and the second did not exist.

## What was built

`Setting` is an enum, `Change::Configure` is its one change, and `Setting::after_restore` gives each its rule, `Off` or `Kept`. Both are counted as a `Privilege`, in the
one table of counts. For a kept setting every change counts, and its catalog entry has the value beside the count. The higher count wins. Tags are the first.

| Choice | Options | Why |
|---|---|---|
| The rule for tags | `Off` would have needed no new entry | Tags allow nothing, so to lose them buys no safety. And `Kept` needed a real user before versioning rests on it |
| The order of two kept values | A plain count, or a count that leaps to the epoch | With a plain count, three failed changes in a lost history would undo one acknowledged later. Epochs leap at a restore, so the later one wins |
| `Privilege::Setting(bucket, kind)` in place of a variant for each | | Catalogs on disk have the old variants. Keeping them needs no conversion, and the `match` is as exhaustive |
| A value longer than a key | Cap tags below S3's limit; store an object; cut it up | The most that S3 allows is 58 KB. An object does not fit on a full disk, and can rot. So it is cut into keys of 1 KiB under its hash, and a torn one counts for nothing |

Kept settings go back to the map after all other entries and after revivals, as they need their bucket, and 64 KiB at a time, as etcd refuses a request of over 1.5 MiB.
A disk keeps those of a removed bucket for as long as it has keys of it, as it does the name.

## What it costs, and what it does not do

- Every disk has every bucket's tags in its index, even if it is full, and reads them at each change of the catalog. One access key can have 16 MiB of settings, which
  count five times against a disk's capacity. That is nothing on a real disk, but it is more than a full disk of a few GiB has in reserve. That [stopped whole clusters](attacking-the-front-door.md), so all kept settings together now have a limit.
- A bucket that was removed, and comes back with a backup of the map, has the tags of that backup. The disks have dropped the later ones. It is in doubt anyway.
- A change is answered when most nodes' disks have it. Versioning needs more: each disk must have flushed the entry before it takes a version.
- The simulator's random runs change no settings, and did not before. A property test of the map and the scenes in `bucket_settings.rs` cover them.

## Checks

Three faults were planted in turn: no recall of kept settings (four scenes failed), no removal of torn pieces (one), and dropping a removed bucket's settings at once (one).
