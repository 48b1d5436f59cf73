# A node freezes while nobody reads its log

Kind: hang or crash. Status: fixed. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

A node whose standard error was a full pipe stopped serving, and did not stop on SIGTERM.

## Cause

Each line was written by the thread that logged it, which then blocked.

## Fix

Lines go through a queue of 1 MiB and a thread of their own (`log_queue.rs`). Those that find it full are dropped, and their number is logged afterwards.
A stop or a panic waits up to 2 s for the queue.

## Test

`a_node_whose_log_is_not_read_serves_and_stops`.

## Cost

Lines that are still in the queue are lost if a signal ends the process.

Attacked: on a real process. A node that failed still hung on writing its error. That now goes through the queue too (`a_node_that_fails_ends_though_its_log_is_not_read`).
