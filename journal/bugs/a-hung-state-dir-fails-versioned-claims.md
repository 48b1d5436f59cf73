# One node's hung `state_dir` fails versioned claims through the others

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** In the first 30 s, 65 of 125 conditional puts, changes of tags and deletes by id took 5 s and got 503. With that node paused altogether, none of 1,575 failed.

**Cause.** The node still answers `Unfinished`, so it counts as heard, but its `Scan` hangs. `surface_name` waits the whole timeout for each seat that was heard, and then has no time to try the other two.

**Fix.** None was tried. It should go on with any quorum.

**Test.** `known_issue_one_hung_state_dir_fails_conditional_puts_in_a_versioned_bucket`.
