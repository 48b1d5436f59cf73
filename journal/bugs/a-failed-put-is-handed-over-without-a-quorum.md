# A failed put covers a later conditional put if it is handed over while fewer than two members vote

Kind: wrong answer. Status: partly fixed. Found by: a fresh seed of the `cluster` campaign, at commit 202f713a.

## How it showed

In simulation, a put of a version failed, with one copy on a disk that then left. A conditional put found it absent. One member crashed and another was rolled back, the disk returned, and the failed put became current.

## Cause

A former member looked for a later claim on the name only if it had two voters to ask. The members get their votes back only after its hand-over.

## Fix

Without two voters it asks all members, and [goes by the marks](../a-failed-put-without-a-quorum.md). A single register needed no change, as one member's answer settles it there.

## Test

`nor_does_it_bring_one_over_a_conditional_put_while_only_one_member_votes`

## Cost

Two scans of the name at each member, for a version that they all lack while they have no quorum. Nothing on a request's path.

## What is left

If the last voter is behind, the marks show nothing, and the failed put is still handed over.

`known_issue_a_failed_put_covers_a_conditional_one_if_the_only_voter_is_behind`
