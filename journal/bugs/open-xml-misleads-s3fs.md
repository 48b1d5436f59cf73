# `mv` on s3fs destroys a file when its long copy fails

Found by a tester of clients. **Fixed.** An earlier fix had caused it, and no release had it.

**How it showed.** `mv` on s3fs 1.97 exited with 0, and the file was at neither name: 5 of 18 files on disks that others were filling, and 6 of 18 with a node cut off. AWS's C client did the same.

**Cause.** [The fix for mc](mc-takes-a-late-error-for-a-result.md) left a late error's XML open. These two look for `Error/Code` with a parser, and take XML that does not parse for no error.

**Fix.** The `<Error>` is whole again. It also has a `LastModified` that cannot be parsed, for mc and for JavaScript's SDK 3, which overlooks an error behind kilobytes of spaces. The tester had tried that ending on 22 clients.

**Test.** `test_a_late_error_has_every_sign_that_some_client_looks_for` replaces the test that demanded open XML.

**Cost.** None. Most clients get the error's code again.
