# A renewal with a damaged later certificate is taken up

Found by a tester of clients. **Fixed.**

**How it showed.** One line was lost from the chain's second or third certificate. The node took the file up, and OpenSSL and Go refused it. An intermediate certificate that followed a byte order mark, or no newline, was dropped in silence.

**Cause.** Only the first certificate was parsed, and the reader of PEM finds a section only at the start of a line.

**Fix.** A running node keeps its old chain if any new certificate is not whole. A section is found wherever it begins.

**Test.** `a_running_node_keeps_a_whole_chain_rather_than_a_broken_one` has both cases.

**What is left.** An intermediate certificate that is whole but may not issue the node's is treated like [an unknown issuer](a-broken-chain-replaces-a-good-certificate.md).
