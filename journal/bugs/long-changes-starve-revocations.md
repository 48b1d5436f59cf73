# A client's long changes of the map starve revocations

Kind: security. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

Beside short changes through two nodes and changes of 60 KB through a third, no revocation through that third had an answer in 15 s.

## Cause

A long delta wrote all its pieces to etcd again before each try, so a short one always won. All that waited on the node joined the losing batch.

## Fix

Clients' changes have a queue of their own, with small batches (`cluster/src/follower/propose.rs`). A batch that is long takes in nothing more between tries. After its first loss its pieces are
written once more, under a later epoch, and serve all further tries (`map/src/registry/etcd/log.rs`). So a long change of the controller's cannot starve either. The same attack then left revocations at 0.1 s.

## Test

`a_disks_change_does_not_wait_behind_a_clients_that_keeps_losing`, `long_changes_of_clients_do_not_pile_up_in_one_delta` and `a_long_delta_that_keeps_losing_is_not_written_again_and_outlasts_trimming`.

## Cost

A record in etcd has one more form, which older builds cannot read. The pieces of a delta that lost stay for up to 1,024 more epochs.

Attacked: only read. Nothing was found.
