# `safe-to-stop` says "safe" if it cannot place a member of etcd

Kind: wrong answer. Status: fixed. Found by: the review of commit 13063706.

**How it showed.** With one of three members down, it let a machine stop whose member had a name that resolved to 127.0.1.1, or to nothing. A member on a second address of the machine passes in the same way.

**Cause.** A member that matched no node's address was taken to run elsewhere.

**Fix.** Each machine that stops, or is in maintenance, and is not known to have a member is taken to have one of those. Only where all nodes are on loopback does a literal address place a member elsewhere.
Asking each node which addresses are its own was weighed. It fails for a node that is down, old or in a container, and so would need this rule too.

**Test.** Those of `upkeep/registry_machines.rs`. Names that resolve wrongly need a hosts file of their own, and were tried by hand on three real members.

**Cost.** Where etcd has machines of its own, a whole zone needs `--etcd-stays`, and so does one node if etcd can spare no member.
