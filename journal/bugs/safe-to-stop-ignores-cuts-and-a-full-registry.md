# `safe-to-stop` approves a stop after which every put fails

Kind: wrong answer. Status: fixed. Found by: a tester of the operator's tools.

## How it showed

With etcd at its quota, or the two other nodes cut off from each other, it approved. After the stop 20 of 20 puts failed.

## Cause

It read only what the reports say of disks, and took a registry that can be read for one that works.

## Fix

It refuses if the registry takes no reports from a node that stays, or two of those cannot reach each other. Either shows some seconds after it begins.

## Where else it was sought

In the rest of a report. A `state_dir` that cannot be written already counted.

## Test

`no_node_is_safe_to_stop_while_the_registry_takes_no_reports` (`cairn/tests/operation/true_words.rs`). Only the tester's script makes the cut.

## Cost

One broken link refuses every stop but that of its ends, even if they share no partition.
