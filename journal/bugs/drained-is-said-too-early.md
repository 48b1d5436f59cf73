# A disk reads as drained before it has handed over

Kind: wrong answer. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

`status` and the console said `drained` with up to 288 of 384 partitions to hand over, and `forget` was refused. An operator would pull the drive then.

## Cause

The word had a rule of its own, which looked only at seats.

## Fix

It is said only if the checks of `forget` pass (`can_forget`).

## Where else it was sought

`wait` already counted what is left to hand over. The console takes its word from the status.

## Test

`a_node_that_reads_as_drained_can_be_forgotten_at_once` (`cairn/tests/operation/true_words.rs`), which fails on fa590a3d.

## Cost

None.
