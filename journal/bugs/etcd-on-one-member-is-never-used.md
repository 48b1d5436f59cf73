# After etcd is recovered onto one member, a node that restarts opens no disk

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** Two of three members were lost, and the third was started with `--force-new-cluster`. A node that restarted waited for ever, and `trust-registry` failed.

**Cause.** Every listed URL counted as a member, so one of three was no majority.

**Fix.** Members are those that etcd names, or the URLs that were reached if those are more. The run before had three, so one cannot continue it, and a new run begins and must be vouched for as usual.

**Test.** `an_etcd_that_is_recovered_onto_one_member_begins_a_run_that_outlasts_its_clients`.

**Cost.** None that is known.
