# A change of tags that failed takes effect after a later copy onto itself

Kind: wrong answer. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** DeleteObjectTagging failed on one node. A copy onto itself was acknowledged, and its tags were read. When the node returned they vanished: 23 objects of 136.

**Cause.** The copy went on reading the register of its source's tags, and looked for failed writes only under the object's key.

**Fix.** [A change of tags is now a conditional write](a-failed-write-undoes-tags.md), which the copy either finishes or outbids.

**Test.** `a_change_of_tags_that_failed_does_not_show_after_a_later_copy_onto_itself`, in `crates/cluster/src/tests/tags.rs`.

**Cost.** None of its own.
