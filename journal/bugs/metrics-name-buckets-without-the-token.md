# `/metrics` names buckets without the token

Kind: security hole. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

Anybody who reached the controller's admin port got the names, sizes and quotas of up to 200 buckets, against the threat model.

## Cause

Those series were added to the one registry, which is open.

## Fix

They are in a second registry, which is shown only with the token. A wrong token is counted and delayed as elsewhere, or the page would test guesses quickly. It then gets the open page:
a 401 would stop every alert when the token is changed. Totals over all buckets stay open, like the disks' figures.

## Where else it was sought

In all that is open on that port. `/health/whole` could name an object and its bucket, as an example of what a disk keeps and cannot read. It now leaves that to `status`.

## Test

`the_metrics_name_a_bucket_only_to_the_holder_of_the_token` (`cairn/tests/operation/usage.rs`), which fails on fa590a3d. The scene
`a_disk_that_keeps_an_unreadable_copy_forgets_the_rest_and_says_what_ends_the_wait` checks the health text.

## Cost

A monitor that wants those series needs the token. The shipped alerts and dashboard use none.
