# A lone read misses a failed put that a delete by id has spread

Kind: wrong answer. Status: open. Found by: seed 442571302762183 of `cluster`, which fails at commit 1065c91b too.

**How it showed.** The first put of a versioned key failed. A delete of the null version then found nothing, and was acknowledged. A get then found no object. Later the failed put's version could be read.
A write that has failed must take effect before each acknowledged write that began after its answer, or never. No acknowledged write was lost or hidden.

**Cause,** from that one trace. The delete ended the failed put by having two members hold it. The third lacked it, and was not on record as behind. The get was answered alone, by that third member.
An acknowledged put reaches the third member or has it recorded as behind, and lone reads rest on that. A put that a claim has only spread did neither here.

**Fix.** None yet. A claim could wait for the third member, or record it as behind, for each failed write that it spreads. That is a change of the protocol, and belongs in the model first. Whether other claims than this delete can do the same was not looked into.

**Test.** `known_issue_a_failed_put_shows_after_a_delete_by_id_and_a_lone_read` replays the seed. A scene is still to be written.
