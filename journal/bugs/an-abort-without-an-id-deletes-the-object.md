# An abort with no upload id deletes the object

Kind: lost data. Status: fixed. Found by: a tester of clients.

**How it showed.** With the JavaScript SDK, a CreateMultipartUpload failed and the usual `catch` aborted with an undefined id. The SDK sent `DELETE /key?x-id=AbortMultipartUpload`, which deleted the object. A copy with no source emptied it.

**Cause.** `x-id` was ignored, though it named another operation than the one that ran.

**Fix.** A write gets 400 if its `x-id` names another operation that Cairn has. A put may still become a copy by its header.

**Test.** `test_a_write_that_lacks_a_parameter_does_not_act_as_another`, in `crates/cairn/tests/s3/dialects.py`.

**Cost.** One search among the operations' names, for a request with `x-id`.
