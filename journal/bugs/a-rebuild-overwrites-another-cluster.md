# `rebuild-registry` overwrites another cluster's registry

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

etcd was emptied, and a second cluster founded in it. The first advised a rebuild, which took the second's registry away. Its nodes also overwrote the second's reports.

## Cause

A log of another lineage was taken for a restored one, without a look at whose map it held.

## Fix

A node reads such a log's map once. If it is another cluster's, `status` says so, and a rebuild is refused. No report and no bid for the lease goes to such a registry, or to an empty one. By reading, a running node can still send one report before it has noticed, if it never saw the registry empty.

## Test

`a_registry_that_holds_another_cluster_is_neither_rebuilt_nor_reported_to` failed before.

## Cost

One more read of the map after each rebuild, and a new error, `OtherCluster`.

Attacked: only read. Nothing was found.
