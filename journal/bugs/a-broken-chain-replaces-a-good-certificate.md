# A running node swaps a valid certificate for one with a broken chain

Kind: errors. Status: partly fixed. Found by: a tester of healing and of the operator's tools.

**How it showed.** A renewal with an expired intermediate certificate, or with none, locked out clients and `cairn admin`, and nothing warned. With one that had a day left, the metric said 90 days.

**Cause.** [The check of a renewal](an-expired-certificate-replaces-a-good-one.md) looked only at the first certificate.

**Fix.** If the chain that is shown passes under `tls.authority_file`, or the system's authorities, the new one is checked there too. It is refused, with a warning, if it fails for its dates or its purpose, or if it passes only with the old intermediate certificates. The metric has the earliest expiry in the chain.

A certificate of an unknown issuer is still taken up, as that is how an operator changes the authority. One that comes without a *new* intermediate certificate looks the same.

**Where else it was sought.** `setup`, `check-config` and a starting node have no good chain to compare with, and judge only the first certificate. The alert covers an expired intermediate one there.

**Test.** `a_running_node_keeps_a_whole_chain_rather_than_a_broken_one`.

**Cost.** None for requests. An expired certificate in the file sets off the alert even if no client needs it.
