# A copy onto itself shows the tags of an earlier object

Kind: wrong answer. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** Two puts of a key were dated in the same millisecond. The first was tagged, and the second copied onto itself. The copy had the tags of the first.

**Cause.** Tags that were kept apart were found by their object's time, and a copy onto itself inherited the latest that had it.

**Fix.** [Tags are now part of the object](a-failed-write-undoes-tags.md). A copy takes their values and a new id, also from tags that an earlier release kept apart. Copies that an earlier release made are read as it left them.

**Test.** `a_copy_onto_itself_is_not_given_the_tags_of_an_earlier_object`, in `crates/cluster/src/tests/tags.rs`.

**Cost.** None of its own.
