# While a node sheds load, transfers whose clients have stopped keep all long ones out

Kind: security. Status: fixed. Found by: not recorded.

**How it showed.** With six floods of unread downloads at once on one drive, an honest client's put of 8 MiB got `SlowDown` in up to a third of the runs.

**Cause.** A node that sheds begins a long body only if it holds few others. It counted those that were waiting for their clients, though they are no load.

**Fix.** A body counts only while it waits for the cluster (`Node::body_waits`).

**Test.** `bodies_whose_clients_have_stopped_keep_no_long_body_out_of_an_overloaded_node`. In `an_overloaded_node_begins_few_long_bodies_and_all_of_them_again_afterwards` the body that kept others out
was such a stopped upload. It is now a put that waits for slow members, and then a get that does.

**Cost.** An overloaded node may begin more long bodies for slow clients than it did. Each window writes to one more shared counter.

Attacked: the changed test had no body under way when it put a long one after the overload, so it would have passed a node that kept the limit for ever. Now it has one. The rule held, by reading.
