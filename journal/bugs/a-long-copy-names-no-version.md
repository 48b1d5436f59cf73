# A long copy is answered with no version ids

Kind: errors. Status: open. Found by: a tester of clients.

**How it showed.** A copy into a bucket with versioning that took over 10 s succeeded without `x-amz-version-id` and `x-amz-copy-source-version-id`.

**Cause.** Such a copy is answered `200` before it is done, so that clients keep waiting. Only its body can follow, and S3's clients read both ids from headers.

**Why it stays.** A version's id is its place in its key's order, and a copy may have to take another place if the map changes while it runs. An id that was sent ahead could then name no version, which would be a wrong answer.
The source's id could be sent ahead. So could the copy's, if it took its place first and failed when it had to take another. Neither was built.

**Test.** `known_issue_an_early_answer_names_no_version`.
