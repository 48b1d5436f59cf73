# AWS CLI 2 exits with 0 when a failed copy's connection is cut

Kind: wrong answer. Status: fixed. Found by: a tester of the fixes for clients.

**How it showed.** When the last try of a copy failed after its early `200`, `aws s3 cp` and `mv` of 2.36.47 printed nothing and exited with 0. JavaScript's SDK 2 never returned.

**Cause.** [The fix for mc](mc-takes-a-late-error-for-a-result.md) cut the connection. On that error the CLI's own handler of failures throws, so none is counted.

**Fix.** The XML stays open, but the HTTP body is ended (`s3/src/keep_alive.rs`).

**Elsewhere.** No other write answers early. A node that dies during a long copy still cuts the connection, and only the client can handle that.

**Test.** `test_a_late_error_is_whole_as_http_but_not_as_xml`, in `long_copy.py`. It replaces one that demanded the cut. The tester's 15 clients, among them both of these and mc, now each report a failure or try again, with and without nginx.

**Cost.** A client that reads the body but does not parse it sees no failure.
