# An upload ends with no object if every copy of its failed completion's claim rots

Kind: lost data. Status: open.

**How it showed.** Staged. A completion gets 503 after its claim was stored. The claim rots on every member that has it before anybody finishes it. The repeat finds no upload, and there is no object.

**Cause.** The claim's version and metadata are lost, so nobody can finish it. Only its upload's id is in the index. Whoever finds it cannot always tell whether the object was written and replaced, and ends the upload.

**Attempts.** Only reasoned. To leave the upload open would let a repeat write an object again that was written and deleted. It could stay open where the key has had no write since the claim's epoch,
but a commit on a disk that is away could then not be outranked, as its version is unknown, and would return after an abort. A cure needs that version in the index.

**Test.** `known_issue_an_upload_is_lost_if_every_copy_of_its_failed_completions_claim_rots`, in `crates/cluster/src/tests/multipart.rs`.

**Cost.** The client was never told that the object exists, and must upload it again.
