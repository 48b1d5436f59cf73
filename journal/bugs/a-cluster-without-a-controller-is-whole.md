# A cluster with no controller reads as whole

Kind: errors. Status: fixed. Found by: the developer of [the fix for a mirrored etcd](a-mirrored-etcd-has-no-controller.md).

**How it showed.** If no node could take the lease, `status` said "Whole", though no dead disk would have been noticed or rebuilt.

**Cause.** A failed campaign was only tried again.

**Fix.** A node that has had 20 reports taken since the registry last named a controller reports that as a trouble. [Why so](../what-the-operator-is-told.md).

**Where else it was sought.** A holder that is dead loses its lease by itself. One whose key has no lease is replaced.

**Test.** `a_cluster_without_a_controller_is_not_whole`, in `crates/cairn/tests/operation/true_words.rs`.

**Cost.** None.
