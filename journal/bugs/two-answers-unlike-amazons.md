# A composite checksum and an unlisted bucket's ACL mislead S3's tools

Kind: wrong answer. Status: fixed. Found by: the review of commit 13063706.

- GetObjectAttributes gave a composite checksum with `-N`, as a head does. Amazon is reported to give the digest alone there, so a client's comparison failed. The test had recorded the wrong form: `test_the_attributes_that_are_asked_for_are_given`.
- An unlisted bucket's ACL read as private, so a scanner passed it. It now reads as `public-read`. That overstates it, so two ways of writing it back had to be kept from making it listable: PutBucketAcl with that document, and `tools/copy_cluster.py`. `defaults.Rights`, `copy_across.LeftBehind`.
