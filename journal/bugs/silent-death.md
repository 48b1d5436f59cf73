# A signal ends a node with nothing in its log, and SIGHUP is one of them

Kind: hang or crash. Status: fixed. Found by: the independent check of the promises.

## How it showed

[Once](../independent-check.md#an-eighth-time), a node ended in silence while it was being paused and continued. 185,000 more pauses did not repeat it, and its cause is still unknown.
SIGHUP could explain it: the kernel sends that to a paused process whose group has lost its parent.

## Cause

Only SIGINT and SIGTERM were handled.

## Fix

A node logs SIGHUP and goes on. `cairn dev` stops cleanly on it, unless it runs under `nohup`. Fifteen fatal signals, SIGSEGV and SIGABRT among them, write `cairn: ended by` and their name first (`signals.rs`).
A panic was logged already. SIGKILL cannot be.

## Test

`a_node_goes_on_after_sighup_and_names_any_signal_that_ends_it`.

## Cost

A few lines of `unsafe` outside the device layer. A stack overflow is now logged as SIGSEGV, without the name of its thread.

Attacked: only read. Nothing was found.
