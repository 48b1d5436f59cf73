# `safe-to-stop` approves of a stop that ends etcd's quorum

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** By reading. With a member of etcd on each of three nodes' machines, and one member dead, either other machine was safe to stop. Writes need etcd while a node is away.

**Cause.** Nothing asked etcd where its members run, or which of them answer.

**Fix.** `safe-to-stop` asks etcd for its voting members and their addresses, and calls each. It refuses if one is at a stopping node's address, and no majority would be left that answers. `--etcd-stays` says that only Cairn stops. [Why so](../what-the-operator-is-told.md).

**Where else it was sought.** `--zone` takes the same path. A member that advertises only another address of the node's machine is not known to be there, which the runbook says.

**Test.** `a_machine_that_etcd_cannot_spare_is_not_safe_to_stop`, in `crates/cairn/tests/operation/true_words.rs`.

**Cost.** One call to each member for each question, and up to 3 s if one hangs. A node beside an etcd of one member needs `--etcd-stays`.
