# `setup` takes `::ffff:10.0.0.1` and `10.0.0.1` for two machines

Kind: errors. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** Both were accepted with the same ports.

**Cause.** Addresses were compared as they were written.

**Fix.** Each is brought to its canonical form as it is read.

**Where else it was sought.** `::ffff:127.0.0.1` also got past the check for loopback addresses. `safe-to-stop` compares canonical forms too.

**Test.** `a_list_that_could_not_form_a_cluster_is_refused`, in `crates/cairn/src/setup.rs`.

**Cost.** None.
