# A renewed certificate that some clients refuse is taken up

Kind: outage. Status: fixed. Found by: the review of commit 13063706.

**How it showed.** A node took up, with no warning, one that lacked the wildcard of `s3.domain`, one with `CA:TRUE`, and one whose key usage forbids signing. The cluster's own authority did not certify the domain at all.

**Cause.** Only `tls.host` was checked, every unlisted error of the chain was taken for a change of authority, and rustls does not read the key usage.

**Fix.** A node refuses a certificate with any flaw that the one in use lacks, unless that one is outside its dates. Of the chain's errors, only an unknown issuer or a wrong signature can mean a new authority.
`setup` and `dev` certify the domain, also when it is set later. A running node does not warn if its certificate has never had the domain, as a balancer may reach it by address.
The metric of expiry leaves out certificates that no client needs, and one of X.509 version 1 is refused as such.

**Test.** `a_running_node_keeps_its_certificate_if_some_clients_would_refuse_the_new_one`, `the_clusters_authority_certifies_the_domain_even_if_that_is_set_later`, `a_certificate_of_version_1_is_refused_as_such`.
