# A failed removal or maintenance lands after its opposite was acknowledged

Found by a tester of the core. **Fixed.**

**How it showed.** A DeleteBucket got 503 while the network delayed its write to etcd. A CreateBucket of that name then got 200, the write arrived, and the bucket was gone. It was empty.
Likewise a failed `maintenance` began after an acknowledged `end-maintenance`. That failure also had the status 409, which means a refusal.

**Cause.** The later request found that all was as it wanted, and appended nothing. So the delayed swap still won.

**Fix.** A bucket is said to exist only once any closing has ended. `end-maintenance` always changes the map. A command whose outcome is unknown gets 503. The tester found that settings, grants, drains and `never-restored` already hold.

**Test.** `a_removal_that_has_failed_does_not_take_a_bucket_that_was_then_said_to_exist`, `a_start_that_has_failed_does_not_land_after_an_end`, and `a_command_whose_outcome_is_unknown_does_not_get_the_status_of_a_refusal`.

**Cost.** A CreateBucket of a bucket that exists reads the registry once more. If that bucket is closed, it waits for up to half of `quorum_timeout`, as a put does.
