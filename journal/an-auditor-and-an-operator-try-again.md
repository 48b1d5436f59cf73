# An auditor and an operator try again

**Problem.** The review of commit 13063706 could not declare a bucket with OpenTofu, make one prefix public, show that a user was erased, or find a sick disk. Each has been built since. This is the same trial again, once, on one machine:
six nodes in three racks, three members of etcd, TLS, HAProxy, and disks that are files.

| Trial | Then | Now |
|---|---|---|
| OpenTofu 1.11.5 with the AWS provider 6.46.0: a bucket with tags, a policy, a public access block, ownership, encryption, versioning and two lifecycle rules | Four of seven resources failed | All seven are made, a second plan is empty, and `destroy` removes them |
| `mc anonymous set download` on `pub/` | One prefix could not be public | Anybody gets what is under `pub/`, and lists that exact prefix. Other names, other listings and puts get 403. `set none` ends it |
| 20 documents are put, every version is deleted, and the disks are searched for their text | All 20 found | None found in a bucket that encrypts by default. **All 20 are still found in one that does not** |
| A disk is 300 times slower | `status` never said "slow" | Named as slow in 15 of 15 samples. In 6 it also said that the disk may have missed writes |
| A disk fails a fifth of its reads | No trace | Named in 14 of 15 samples, from the second on |
| A disk fails every read | Named | Named in 15 of 15 |

No client's request failed in the last three.

The trial found one fault: [the log did not name what `erase-folder` had deleted](bugs/the-log-does-not-say-what-a-token-did.md).
