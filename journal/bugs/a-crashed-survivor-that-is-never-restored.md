# A lone survivor that crashes serves nothing, even with `--never-restored`

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** It was found by reading, and a scene shows it: two members are away, the third loses power, and gets fail. After a clean stop they work.

**Cause.** After a crash, [a restore would look the same](../a-survivor-that-crashes.md). That setting rules a restore out, but no use is made of it here.

**Fix.** None was tried.

**Test.** `known_issue_a_survivor_that_is_never_restored_serves_nothing_after_a_crash`.
