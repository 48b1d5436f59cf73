# A rolling restart fails every put that spans the restarts of two of its members

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** Six puts of 40 s went through a node that stayed up. Two others were restarted in turn, each after `safe-to-stop`. All six got 503.

**Cause.** A member that drops out of a stream never rejoins it, and with one left the put ends (`cluster/src/coordinator/put_stream.rs`).

**Fix.** When a stream loses its quorum and a member had dropped out before, what the client has sent so far is read back from a member that has it all, into a new stream to every member (`PutStream::start_again`).
That is the `Recall` which moves already used; it now also takes a body that is not whole. Nothing is visible meanwhile, and the commit is as it was. A body starts again four times at most, and never because disks were full or overloaded.

It needs no feature level. A member of 0.2.0 refuses such a `Recall`, and the put then fails as it did.

| Not built | Why |
|---|---|
| Go on with one holder, and have the commit copy from it | The third restart would end the put all the same. |
| Have `safe-to-stop` count such streams | One slow client could hold up all maintenance. |

A put still fails if its own node stops, or if all who have its body restart between two of its windows. No copy of its start is left then.

**Test.** `a_slow_put_outlasts_the_restarts_of_two_members_in_turn`, `a_slow_put_outlasts_the_restarts_of_all_its_members_in_turn`. Both read the object back. They wait until the cluster is whole, and as the fix does not rest on `safe-to-stop`, they do not ask it.

**Cost.** None for a put that keeps its quorum. One that starts again reads its start once and writes it to each member again, while its client waits. The last holder needs room for that start twice.
With two members silent, a streamed put can take one or two timeouts longer to fail.

**The upgrade itself.** A tester of upgrades showed that such puts still get 503 while nodes of 0.2.0 take part, as the fix is in both the coordinator and the members. The guide to upgrading says to wait between nodes.
