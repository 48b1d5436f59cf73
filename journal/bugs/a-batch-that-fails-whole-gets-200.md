# A batch of which every delete fails gets 200

Kind: wrong answer. Status: fixed. Found by: a tester of clients.

**How it showed.** With two nodes dead, Ruby's `batch_delete!` reported success, and every object stayed.

**Cause.** The errors were only in the body, as S3 allows, and that client does not read them.

**Fix.** If every delete failed with 503, so does the batch. SDKs then also try it again. A batch that fails in part has to get 200.

**Test.** `test_a_batch_of_which_every_delete_fails_does_not_get_200`, in `crates/cairn/tests/s3/long_copy.py`.

**Cost.** None that is known.
