# Stopping all nodes at once cuts short the requests under way

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

A put that ended 3 s after Ctrl-C on `cairn dev` got 503, though a node promises its requests 10 s.

## Cause

The nodes that had no client closed their disks at once, so the one with the put had no quorum.

## Fix

A node that has finished its own requests asks its peers whether they are stopping and still have some. It keeps its disks open for those, within the same 10 s (`daemon/stopping.rs`).

## Test

`nodes_that_stop_together_keep_their_disks_open_for_each_others_requests`. The first case now passes too.

## Cost

A stop takes 0.2 s longer, or 1.2 s if a peer does not answer. A peer that is told to stop more than 0.2 s later than this node is not waited for.

## Seen once, and not again

Two other reports have no case. Ctrl-C once took 45 s, which is how long `dev` waits for a node that does not stop; [a blocked log](blocked-log.md) could cause that.
And a command for a node that had been forgotten once hung. `add`, `forget`, `drain`, `wait`, `jobs`, `scrub` and `create-key` were tried for and through a forgotten node of the old build, and all answered within 3 s.

Attacked: only read. Nothing was found.
