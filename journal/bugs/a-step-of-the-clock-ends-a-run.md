# A small step of etcd's clock counts as a restart, and can fail a test by chance

Kind: checks. Status: fixed. Found by: whoever attacked the fix for restored registries.

## How it showed

A step of the clock moved the start times of all three members by a second. That begins a new run, which costs nothing while all nodes answer. But tests demand that a run goes on, or restart one node while another
is away, and would have failed.

## Cause

etcd works out its start time anew for each page, from a time of boot in whole seconds.

## Fix

Each process is sent a random number, which it [shows among its metrics](../../crates/map/README.md#runs) until it ends. With the same number its start time may move by 2 s.

| Considered | Why not |
|---|---|
| Allow a second to any process | One that lived for just a second would pass for its successor. |
| Go by the number alone | A long step is the only sign of [a machine that was turned back with its memory](machines-turned-back-with-their-memory.md#with-the-registry). So a long step can still fail a test. |

## Test

`a_small_step_of_the_clock_is_no_restart_and_hides_none`, on a real etcd whose pages are altered on their way.

## Cost

A call and a second page for each new process of etcd, and a line in its metrics. An etcd that does not show the number is judged as before.
