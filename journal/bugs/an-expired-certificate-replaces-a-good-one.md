# A running node swaps a valid certificate for an expired one

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** Certificates were renewed on the machines. Later, a setting was changed by the manual, which copied the first ones back. Within seconds every node showed an expired certificate, and clients and `cairn admin` were locked out.

**Cause.** A node took up any certificate that matched its key, and `setup` copied files unread.

**Fix.** `config/certificate.rs` judges a certificate's dates and host. A node never takes one that is worse than the one it shows, and `status` warns of that through any node. `setup` refuses to bundle one that is out of date, as the copy would overwrite
the good one, and the restart that follows would have no other. `setup` and `check-config` warn of one for another host. A gauge has the expiry, and an alert gives a week's notice. [Why so](../what-the-operator-is-told.md).

**Where else it was sought.** The certificate for etcd is bundled in the same way, and is now checked by `setup` and `check-config` too. A node reads it only at its start. Issuers are not judged, as a node does not know whom its clients trust. [The certificates between](a-broken-chain-replaces-a-good-certificate.md) were overlooked at first.

**Test.** The last three tests of `crates/cairn/tests/operation/certificates.rs`.

**Cost.** None for requests. A node whose new certificate has only a name needs `tls.host` and a restart, as `cairn admin` needed before.
