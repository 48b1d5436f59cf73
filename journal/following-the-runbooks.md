# Following the runbooks

Somebody who wrote none of it followed [the guide](../docs/operation.md) on real processes: three to six nodes on one machine, files for disks, and etcd 3.4 with three members. Objects of up to 2.5 MB were
put and deleted before each step, and afterwards every key's bytes and a listing were checked. No step lost data or gave a wrong answer.

| Runbook | How it went |
|---|---|
| Set-up, also with `--tls`; restarting | `wait` [came too early](bugs/steps-of-the-guide-that-did-not-work.md). |
| Upgrading from 13e223f, with tags and an open upload; also with a dead node | As written. |
| Adding machines and a disk; retiring a disk and a node; a dead machine | As written, but a `give-up` just after the kill did not last. The text now says when to give it. |
| A failed disk; a machine with blank disks; a `state_dir` that cannot be written; a full cluster | As written. |
| Moving a node; changing the secret; revoking a key | The text left out `cluster.json`, and the secret that new machines get. |
| Two disks lost: `declare-lost`, `doubts`, `accept-survivors` | As written, but a lone survivor serves only once another node has copied it. The text now says so. |
| A backup, with `check-disk` and `--export` | As written. |
| Restoring one disk, and all twice over; after a start on blank, formatted and damaged drives | As written. |
| Restoring at new addresses, with and without the folders and etcd | The text left out `cluster.json`. |
| Restoring whole machines, with etcd left alone and empty | The text left out `accept-survivors`. |
| etcd down, over its quota, lost, restored, and lost with a machine | As written. |
| A power cut with etcd, ended in each of the four ways | The advised `declare-lost` [was refused](bugs/steps-of-the-guide-that-did-not-work.md). |
| etcd and all folders lost | [One rebuild was not enough](bugs/steps-of-the-guide-that-did-not-work.md) soon after another. Partitions that had moved also need `accept-survivors`. |

Not followed: block devices, separate machines, etcd with TLS, the systemd unit, a drive that hangs, a node that sheds load, and a slow rebuild.
