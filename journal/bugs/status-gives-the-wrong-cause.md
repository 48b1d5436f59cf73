# `status` blames lost writes for a divergence, and does not explain a damaged `settled.N`

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d, in the notes of two testers.

**How it showed.** After a divergence it said that "two disks lost their writes". Of a lone survivor whose `settled.N` was damaged it said that keys could be read, while every get failed.

**Cause.** Both lines were made from the map alone, with one text for every doubt. Only the survivor knows what it has settled.

**Fix.** Partitions with an open divergence have a trouble of their own, which leads to their runbook before any acceptance. A disk that is alone with whole slices unsettled says so in its node's report, and names the file.

**Where else it was sought.** The console's headline for a doubt also said that two copies were lost. It now says only that data is in doubt.

**Test.** `status_says_why_a_survivor_with_a_damaged_record_serves_no_old_key`, in `crates/cairn/tests/operation/true_words.rs`, and one more assertion in `two_histories.rs` beside it.

**Cost.** Each report walks the partitions that have unsettled entries.

**Found later.** A tester of the operator's tools saw it also say that keys could be read from a lone survivor whose partitions were in doubt, as the line looked only at marks. It now counts those partitions.
The test is `status_does_not_say_that_a_lone_member_in_doubt_can_be_read`.
