# One bucket's changes fail other buckets' conditional writes

Kind: security. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** A key set its own bucket's lifecycle rules over 24 connections. With a hard disk's timing, 30 of another key's 86 completions, conditional puts and changes of tags failed.

**Cause.** Each change fences every partition, and a claim must end in the epoch in which it began. The limit on changes counted only bytes, and allowed 170 fences a second.

**Fix.** After a spell of fences, a change that would fence [waits for a lull](../lulls-between-fences.md) of one second. In the same run, none of 631 failed.

**Where else.** Versioning, Object Lock, making a bucket private and deleting one fence too. All pass `Coordinator::change`, which [goes by the kind of change](overlapping-changes-slip-past-the-lull.md). Revocations have lulls of their own. A bucket is reopened at most once for each closing, and that does not wait.

**Test.** `conditional_writes_succeed_while_other_buckets_keep_changing_through_every_node` and `conditional_writes_succeed_while_an_operator_revokes_many_keys`.

**Cost.** Such changes in bulk go a third as fast: 2,022 in 35 s against 6,066, in one run each on a busy machine. Requests on objects do no more work.
