# An etcd that is full is said to be out of reach

Kind: errors. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** Commands and `status` said "the registry cannot be reached", and advised a check of its address. etcd's own words were only in the brackets.

**Cause.** One error, with one text, stands for every call whose outcome is unknown.

**Fix.** Its text now says that the registry is full, and gives the remedy. It stays the same error, since the outcome of such a write is unknown too, and nodes of 0.2.0 must be able to read it.

**Test.** `no_node_is_safe_to_stop_while_the_registry_takes_no_reports` now demands those words, from a real etcd.

**Cost.** None.
