# One node's hung `state_dir` fails versioned claims through the others

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** In the first 30 s, 65 of 125 conditional puts, changes of tags and deletes by id took 5 s and got 503. With that node paused altogether, none of 1,575 failed.

**Cause.** The node still answers `Unfinished`, so it counts as heard, but its `Scan` hangs. `surface_name` waits the whole timeout for each seat that was heard, and then has no time to try the other two.

A second cause showed once that was mended, on 7 of 24 seeds. A proposer reads an unfinished claim from one member at a time, and waited the whole timeout for the hung one.

**Fix.** Both steps are hedged (`Node::hedged`). If a comparison has waited 0.3 s and only one member is outstanding, the whole search is run beside it without that member, exactly as if it were away. The first to end counts.
A claim that is slow to be read is asked of all members.

To drop the slow member from the first search would be wrong: its answer may be what made that search conclusive. To give that search up would cost time on disks that are all slow.

`is_passed_over` also waits a timeout for such a member, but then goes on without it.

**Test.** `with_versions_one_hung_state_dir_fails_no_conditional_put`.

**Cost.** No more calls while members answer within 0.3 s. After that, one more search or three more reads at a time.
