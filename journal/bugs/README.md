# Bugs

One file for each bug that was known at commit 13e223f or has been found since: how it showed, its cause, the fix, its test, and what the fix cost.

A bug that is still open has a row under [Known issues](../../README.md#known-issues), and a test that is *expected to fail*. Such a test has a name that begins with `known_issue`, asserts the right behaviour,
and is marked `#[should_panic(expected = "…")]` with the words of that assertion. So it runs with all the others, passes only while it fails for its bug's reason, and fails the build once the bug is gone.

## Lost data

| Bug | Status |
|---|---|

## Wrong answers

| Bug | Status |
|---|---|

## Hangs, crashes, and healing that never ends

| Bug | Status |
|---|---|
| [A node freezes while nobody reads its log](blocked-log.md) | fixed |
| [The embedded registry stops for good after its disk was full](embedded-registry-stops.md) | fixed |
| [A signal ends a node with nothing in its log, and SIGHUP is one of them](silent-death.md) | fixed |
| [Stopping all nodes at once cuts short the requests under way](stopping-together.md) | fixed |

## Security

| Bug | Status |
|---|---|

## The checks themselves

| Bug | Status |
|---|---|
