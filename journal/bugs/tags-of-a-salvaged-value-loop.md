# Reading the tags of a salvaged value never ends

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** In a test: a read of tags with `x-cairn-read: possibly-stale` had no answer in two minutes, if the salvaged value had been written conditionally.

**Cause.** The read started again until the key had the object that it had read. The key of a salvaged value never has.

**Fix.** It starts again only if a second get gives an older object than the first.

**Test.** `the_tags_of_a_salvaged_value_can_be_read`, in `crates/cluster/src/tests/tags.rs`.

**Cost.** None.
