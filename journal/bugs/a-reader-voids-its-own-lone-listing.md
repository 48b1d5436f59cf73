# A reader's marks void its own reads

Kind: errors. Status: fixed. Found by: `cluster --versions always --seed 553863716436117` at 31f50de7, and `cluster` seed 391497444126739 at cd6af83a.

**How it showed.** One node could not reach two others, drives took up to 100 ms, and the timeout was 500 ms. A listing of settled keys was `Unavailable` three times in a row, and in the second seed a get was, though its partition had a quorum.

**Cause.** A read with a quorum did not know its answer to be committed, so it marked the third member as behind and started over. That disk was well, and began a round 80 ms later. A round begins an epoch, so the read started over again, and so did those of the disk's other partitions. Each new try made a new mark.

**Fix.** Before a read marks a silent member, it asks the others whether they have settled the version, as it already did [for a joiner](../a-get-without-the-joiner.md). If one has, every seat has the version or a mark, and the node remembers that.
It was held back at first, as such marks also guard against restores. But they do so only by chance: a node that has written or read the version before makes none, nor does any for a version below the floor. And a member vows to the marks that it settles on, as a writer does.

**What failed.** To remember only the answers of lone members saved the first seed at its second try. It does nothing for the second, in which no read ever ended, so it was taken out again.

**Test.** `a_read_of_a_settled_version_marks_no_silent_member`, and `but_one_of_a_put_that_has_failed_without_it_does`, which breaks a promise if the members are not asked. The model's step `AskIfSettled` is no longer only for moves.

**Cost.** None while all answer. A read of an unsettled version takes one more round trip before it makes a mark. Nothing was timed.
