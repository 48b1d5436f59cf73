# Behind nginx, Go's SDK 1 cannot repeat a large put

Found by a tester of clients. **Fixed.**

**How it showed.** A node died, and s5cmd failed 4 of 12 files for good with `SignatureDoesNotMatch`.

**Cause.** That SDK signs `Expect` when it tries again, and nginx removes the header.

**Fix.** An `Expect` that is signed and absent is taken to have been `100-continue` or `100-Continue`. The first fix knew only the former, and a tester of it found that rclone 1.60 sends the latter.

**Test.** `test_a_proxy_may_remove_a_signed_expect`.

**Cost.** None: the header asks for nothing but an interim answer.
