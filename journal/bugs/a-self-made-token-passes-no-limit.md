# A key's holder writes a token that stalls a node, or fills its memory

Kind: security. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** A token is signed with its own key's secret, so that key's holder needs no `AssumeRole`. One with 40 KB of patterns held a node's threads for 45 s. One with 45,000 empty patterns took it to 836 MiB, with a limit of 128.

**Cause.** The limits were in the parser of JSON, and a token was a second way to a `Policy`.

**Fix.** A `Policy` can be made only through the check of its limits, which decoding also calls. A token over 4 KiB is refused before it is decoded, and its name and life pass the limits of `AssumeRole`.
A batch of deletes [shares its thread](../a-batch-shares-its-thread.md) while it matches its names.

To sign tokens with a secret that only nodes have was not built. It would end all running sessions at the upgrade, and nodes of 0.2.0 would refuse the new ones.

**Elsewhere.** A form's policy is written by a key's holder too, and has one way in, through its limit.

**Test.** `test_a_token_that_a_keys_holder_writes_passes_the_limits_of_assume_role`, in `crates/cairn/tests/s3/narrow_attacks.py`. It also uses the longest tokens that `AssumeRole` gives.

**Cost.** One pass over a policy of at most 2 KiB, for each request with temporary credentials.
