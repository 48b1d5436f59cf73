# With `--tls`, a node that has moved keeps the certificate for its old address

Kind: hang or crash. Status: fixed. Found by: a tester.

**How it showed.** After "Moving a node to a new address" in [the guide](../../docs/operation.md), the cluster was whole, but no client or command could use that node. And from a copy of the folder of `cairn setup`, every command failed with `UnknownIssuer`.

**Cause.** `setup` left any certificate that existed, and the guide did not say to run it. `cluster.json` names the authority's certificate by its full path, and a file that was missing was taken for an empty list.

**Fix.** `setup` replaces a certificate that its own authority has signed for another host, and the guide has that step. It leaves one that anybody else has signed. A command that cannot read the authority's file says so, and which entry to change.
A second tester found that the first fix gave a node that listens on `0.0.0.0` a certificate for that; it now gets one for the address that it advertises. And `setup` used to make a new authority, over the old key, if only `authority.pem` was missing.

**Tests.** In `crates/cairn/tests/operation/certificates.rs`.

**Cost.** None.
