# With etcd over its quota `status` says "whole", and healthy disks are given up afterwards

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

etcd answered reads and refused writes. `/health/whole` gave 200, though with one node killed over half of the puts failed. When etcd was mended, up to five of five healthy disks were given up.

## Cause

The controller's clock ran whenever it could read the reports, though nobody could write one. `status` knew only of failures to read the registry.

## Fix

The clock runs only while some report changes. A node whose reports have failed for 4 s says so when it is asked, with the registry's error, and that is a trouble if it holds data.

## Test

In `crates/sim/tests/cluster/broken_nodes.rs`: `a_registry_that_takes_no_writes_gives_nobody_up` and `a_registry_that_takes_no_writes_is_a_trouble`.

## Cost

A field in the report.

Attacked: only read. Nothing was found.
