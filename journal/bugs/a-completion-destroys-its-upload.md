# With no fault, a conditional completion ends its upload and makes no object

Kind: lost data. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** A completion with `If-None-Match: *` got 503, and its repeat `NoSuchUpload`, with no object: 34 uploads of 5,885, with a seal every second.

**Cause.** A write on an absent key steps from the floor, so any rise of the floor expires its claim. The next proposer could not tell whether the object had been written and deleted, so it dropped the write and ended the upload.

**Fix.** No member settles a seal until it has finished the completions that began before it (`anti_entropy/seal.rs`). So a completion whose claim has expired was never written, and its upload stays open, however old the claim.
Its commit may lie on a disk that is away, so the claim is replaced by that of a tombstone which outranks it (`Proposer::void`). In a doubt nothing is decided, and the answer is `PossiblyStale`.

**Test.** `crates/sim/tests/cluster/failed_completions.rs`, and the abort and the part in `returning_disks.rs`.

**Cost.** A round that settles seals scans its disk's claims. Tombstones wait for a completion that cannot be finished. A claim that the floor passed under an earlier release leaves its upload open even if its object was written and deleted (reasoned).

Attacked: `void` and the wait of the floor were read against the horizon, and no fault was found; a rise of the floor ends the ballot's epoch. The rotten claim was staged, and [lost the upload](a-rotten-claim-ends-an-upload.md).
