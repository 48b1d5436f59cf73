# Tags fill disks beyond their capacity, and after a restart keys can be neither read nor deleted

Kind: healing that never ends. Status: fixed. Found by: a tester of the core.

**How it showed.** Three disks were filled with small objects until puts got 507. Changes of tags were all acknowledged, up to 120% of the capacity. After a crash of all nodes no disk had room
to copy what it had missed, so none got its vote back: 153 of 200 gets and 156 of 200 deletes gave 503, for good.

**Cause.** A change of tags is a link, and links were admitted however full the disk was. And the checks for room counted only bodies, so metadata could use up the headroom:
that of an overwrite, of an empty object, or of a new multipart upload.

**Fix.** Whatever a client adds needs room outside the headroom, metadata included. The claim of a change of tags needs as much as a put of its object, since its bytes count twice until it is freed, and a member that misses it must copy them all.
The coordinator asks, and the members then take the claim. Only one that is nearly full while the others are not may refuse it, if the metadata would use its headroom and the object is no longer than a window.
To finish a claim that was taken, or to make a failed write void, needs no more room than before.

**A bug in the first fix,** found by a tester who attacked it. Every member judged the claim again, with its object's bytes. Six clients changed the tags of six 60 MiB objects at once, on disks 80% full, and the claims reached the members in different orders.
One that two had refused held its room on the third until a sweep, and a member that alone had refused one had no room to copy it. For minutes every change of tags got 507, and with a node away gets gave 503.
To let no member refuse would not do either: tags would use up the headroom of a disk that alone is full. They still can, by the tags of objects longer than a window: with one member free to refuse those, the attack still succeeded.

**Test.** `tags_leave_full_disks_…` and `tags_go_on_without_one_full_disk_…` in `crates/sim/tests/cluster/full_disks.rs`; `on_full_disks_metadata_…`, `tags_are_refused_…` and `changes_of_tags_that_count_on_the_same_room_…` in `crates/cluster/src/tests/tags.rs`.

**Cost.** On full disks these now get 507: any change of tags, even their removal; a new multipart upload; a conditional put of an empty body; a copy of an empty object onto itself; an overwrite whose body and metadata together are longer than before.
So does a change of tags of an object that is larger than its members' free room, counting the claims of those under way. For an object longer than a window it takes one more call to each member. Commits have a new kind of body, which earlier builds cannot read.
