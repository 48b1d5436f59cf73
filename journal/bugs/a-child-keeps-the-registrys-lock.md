# The embedded registry cannot be opened again while a child process starts, and a test fails by chance

Kind: checks. Status: fixed. Found by: CI.

**How it showed.** CI failed once in `the_embedded_registry_begins_a_run_whenever_it_opens`, with "another process is using it", just after the test had closed the registry.

**Cause.** The registry locked its folder with `flock`, and left it to closing to end the lock. Other tests in that process start etcd. Between `fork` and `exec` a child shares every descriptor, and so keeps the lock.
While one thread started `true` in a loop, another was refused 26,662 times in 30,000 opens. Alone it was never refused. A node starts no children, so only tests were affected.

**Fix.** The folder is unlocked before it is closed. The same experiment then had no refusal. The locks on a disk and on a node's folder wait for their holder, and need no change.

**Test.** `the_lock_ends_with_the_registry_though_a_child_process_has_its_descriptor`, in `crates/map/src/registry/embedded/file.rs`.

**Cost.** None.

Attacked: beside two threads that started children, none of 10,000 opens was refused, and no second registry got in. But an open that failed, as on a damaged file, still left the lock to closing:
8,029 of 10,000 were then refused for the wrong reason. Now that ends it too (`so_it_does_if_the_registry_cannot_be_read`).

Attacked again, by reading: it held. The guard exists only once the lock is taken, so an open that is refused unlocks nothing.

## The same with a spare on flash

A test of the flash area later failed once with "it is in use", on a busy machine, beside the one test of that program which starts a child. By reading, the cause is the same: a spare is locked, closed and locked again.
A node now does start a child, the command that prints its master keys. So a spare is unlocked before it is closed. No test forces that race.
A disk's own lock is still left to closing, which waits for writes in flight. Those tests therefore run their child to its end before any of them opens a file.
