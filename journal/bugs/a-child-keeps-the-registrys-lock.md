# The embedded registry cannot be opened again while a child process starts, and a test fails by chance

Kind: checks. Status: fixed.

**How it showed.** CI failed once in `the_embedded_registry_begins_a_run_whenever_it_opens`, with "another process is using it", just after the test had closed the registry.

**Cause.** The registry locked its folder with `flock`, and left it to closing to end the lock. Other tests in that process start etcd. Between `fork` and `exec` a child shares every descriptor, and so keeps the lock.
While one thread started `true` in a loop, another was refused 26,662 times in 30,000 opens. Alone it was never refused. A node starts no children, so only tests were affected.

**Fix.** `StateFile` unlocks the folder when it is dropped. The same experiment then had no refusal. The locks on a disk and on a node's folder wait for their holder, and need no change.

**Test.** `the_lock_ends_with_the_registry_though_a_child_process_has_its_descriptor`, in `crates/map/src/registry/embedded/file.rs`.

**Cost.** None.
