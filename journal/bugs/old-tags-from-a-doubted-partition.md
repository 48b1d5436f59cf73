# Old tags are served from a partition that comes into doubt during the read

Kind: wrong answer. Status: fixed. Found by: the simulator's random runs, in the review of commit 13e223f.

**How it showed.** In the simulator, seed 173906446749280: a read of tags had its object, and both disks with the newest tags were then rolled back, on record. It gave the older tags.

**Cause.** The register of tags was always read as "possibly stale", since the object had just been read as certain.

**Fix.** New tags come with their object in one read. After reading tags that an earlier release kept apart, the object is always looked at again.

**Test.** `old_tags_are_not_served_from_a_partition_that_comes_into_doubt_during_the_read`, in `crates/cluster/src/tests/tags.rs`. The seed itself now has another run.

**Cost.** One more round trip for an object with tags in the old format.
