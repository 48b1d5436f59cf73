# Tags fill disks beyond their capacity, and after a restart keys can be neither read nor deleted

Kind: healing that never ends. Status: fixed. Found by: a tester of the core.

**How it showed.** Three disks were filled with small objects until puts got 507. Changes of tags were all acknowledged, up to 120% of the capacity. After a crash of all nodes no disk had room
to copy what it had missed, so none got its vote back: 153 of 200 gets and 156 of 200 deletes gave 503, for good.

**Cause.** A change of tags is a link, and links were admitted however full the disk was. And the checks for room counted only bodies, so metadata could use up the headroom:
that of an overwrite, of an empty object, or of a new multipart upload.

**Fix.** Whatever a client adds needs room outside the headroom, metadata included. The claim of a change of tags needs as much as a put of its object, since its bytes count twice until it is freed, and a member that misses it must copy them all.
The coordinator asks first, and each member checks again.
To finish a claim that was taken, or to make a failed write void, needs no more room than before.

**Test.** `tags_leave_full_disks_…` and `tags_go_on_without_one_full_disk_…` in `crates/sim/tests/cluster/full_disks.rs`; the last two tests of `crates/cluster/src/tests/tags.rs`.

**Cost.** On full disks these now get 507: any change of tags, even their removal; a new multipart upload; an overwrite whose body and metadata together are longer than before.
So does a change of tags of an object that is larger than its members' free room. For an object longer than a window it takes one more call to each member. Commits have a new kind of body, which earlier builds cannot read.
