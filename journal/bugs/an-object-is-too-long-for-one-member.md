# An object that is too long for one member's extents is acknowledged

Kind: error. Status: partly fixed. Found by: the review of commit fa590a3d.

**How it showed.** One disk had extents of 1 MiB, and the others of 4 MiB. A put of 600 MiB got 200. The cluster never became whole, and with a node away the object and the bucket's listing got `400 EntityTooLarge`.

**Cause.** The two others outvoted the member that refused, as they may a full one. But that can never catch up. A read then passed the refusal of its write-back on to its client.

**Fix.** Before a put, part, copy or completion of over 64 MiB, the partition's disks are asked, and one that could never hold it is enough to refuse it (`require_fit`). Nothing is written, and an upload stays open. A reader gets 507 for such a write-back, as for a full disk.
The question is an old one, so this needs no feature level. A node of 0.2.0 answers it by its capacity alone.

**Where else it was sought.** Completions had the same fault, and so had an object that is larger than one member's whole disk. A change of tags adds no length.

**Test.** The three plain tests of `cluster/src/tests/long_objects.rs` fail without the fix.

**Cost.** One more round trip for a write of over 64 MiB, which waits up to `behind_after` for a member that has just fallen silent. None for a shorter one.

## What is left

A disk that is away or silent cannot be asked, and to refuse for that would fail long puts whenever a node is away. Nor does a move look at the longest object of its partition.
Such a disk stays behind until the object is deleted: `known_issue_a_member_that_is_away_is_given_an_object_that_is_too_long_for_it`. A completion just under its limit was [another bug](a-completion-has-too-many-chunks-for-one-member.md).
The cure is to record each disk's limit in the map, hold writes to the least, and refuse a disk whose limit is lower than what may be stored. That changes the map's format, and was not built.
