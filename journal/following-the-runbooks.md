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

## A second time, at commit c8219df

Somebody else followed them on three to seven nodes with etcd, each cluster in a network namespace. Three clients put, tagged, uploaded in parts, deleted and checked all the while. After each runbook
every key, its tags, a listing and `/health/whole` were checked, and the three copies of 25 keys. Steps were also given twice, too early and half way.

| Runbook | How it went |
|---|---|
| Set-up, restarting, adding and retiring, a dead machine, the secret, a leaked key | As written. |
| A failed disk, a full `state_dir`, a severed node, a full cluster, two disks lost | As written. |
| etcd down, over its quota, lost and restored; a power cut, ended in four ways | As written. |
| Upgrading from 13e223f: as written, with a dead node, half way, and starting the old build afterwards | Nothing was lost. |
| A backup, one node at a time | [It lacked objects](bugs/a-slow-backup-lacks-objects.md) if the copying was slow. |
| Restoring disks and whole machines: on block devices, at new addresses, after false starts, from 13e223f's images, from retired machines' images, with nothing but the images | Each ended with all that was in the backup. [The advice on the way](bugs/advice-that-misleads-an-operator.md) was missing or wrong in places. |
| Moving a node; replacing a drive that hangs | [The text lacked a step](bugs/advice-that-misleads-an-operator.md). |

Never followed: separate machines, etcd with TLS, the systemd unit, a node that sheds load, and a slow rebuild.
