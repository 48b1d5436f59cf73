# On a mirror of etcd there is never a controller

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** A standby that `etcdctl make-mirror` had kept took etcd's place. A dead node was then never given up or rebuilt.

**Cause.** A mirror copies keys without their leases. The controller's key never went, its node could not renew it, and the others deferred to it.

**Fix.** A key with no lease is vacant, and is taken by compare-and-swap.

`status` [has since come to say](a-cluster-without-a-controller-is-whole.md) when there is no controller for another reason.

**Test.** `a_controller_is_elected_though_its_key_was_copied_without_a_lease`.

**Cost.** None that is known.
