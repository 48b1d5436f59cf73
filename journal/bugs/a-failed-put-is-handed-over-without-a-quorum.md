# A failed put covers a later conditional put if it is handed over while fewer than two members vote

Kind: wrong answer. Status: fixed. Found by: a fresh seed of the `cluster` campaign, at commit 202f713a.

## How it showed

In simulation, a put of a version failed, with one copy on a disk that then left. A conditional put found it absent. One member crashed and another was rolled back, the disk returned, and the failed put became current.

## Cause

A former member looked for a later claim on the name only if it had two voters to ask. The members get their votes back only after its hand-over.

## Fix

Without two voters it asks all members, and [goes by the marks](../a-failed-put-without-a-quorum.md). A single register needed no change, as one member's answer settles it there.

If the last voter is behind, the marks show nothing. It then waits for every member, and hands the version over [as disputed](../a-failed-put-without-a-quorum.md#disputing-after-any-claim) if one has a later claim.
A restored member with such a put had the same mistake, and now does the same.

## Test

`nor_does_it_bring_one_over_a_conditional_put_while_only_one_member_votes`, and the four scenes after it. All but the one on healing must fail without `Rule::VetHandOversByName`.

## Cost

Two scans of the name at each member, for a version that they all lack while they have no quorum. Nothing on a request's path. A key gives errors for as long as its disputed version is current.
