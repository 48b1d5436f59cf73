# Encryption at rest

A stolen or retired disk showed every document, and a user who asked to be forgotten stayed on such disks. An attempt for 0.2.0 was taken out because it was not whole;
commit 7bd63bcb has its entry. The review of commit 13063706 proposed to keep that design and add a level of keys. This is what was built. [The manual](../docs/encryption.md) says how it behaves.

## Where the keys are

A lost key loses data, so this was the main question.

| Option | For | Against |
|---|---|---|
| The master key wraps each object's key | No state at all | No master key can ever be destroyed without rewriting every object. |
| A key for each bucket, as a kept setting | Every disk has it | A setting is replaced, so of two histories that each made a key, one would lose it. It also goes with a removed bucket, which may come back. |
| Every scope's key is an object in a hidden bucket (the review's proposal) | One mechanism | Three lost disks would cost a whole bucket, and not a thousandth of it. One disk's export could not be read. Each bucket would depend on one partition. |
| **Cluster keys in the catalog, and folders' keys as objects** | The usual case loses nothing while any disk survives, and costs no read | Two mechanisms |

Cluster keys only ever grow in number, by one for each rotation, and have random ids. So copies from any history merge in any order. A wrapping is dated by its *proposer's* epoch. To date it by the epoch
in which it lands, as settings are, would let a late proposal put back a wrapping under a master key that has been destroyed. To keep every wrapping would be safe too, but a leaked master key would then open the disks for ever.

Folders' keys cannot be in the catalog: there may be 30 million, and they must be deletable. They are wrapped by the master key and not by a cluster key, which is never destroyed.
The review had one key for each folder, made with `If-None-Match`. Here each has a random id in its name, so a partition that has gone back, or a second history, adds a key and cannot replace one.
That costs each put a listing of one partition. A writer caches nothing, or it could write under a key that has been erased.

## The rest

| Question | Chosen | Rejected |
|---|---|---|
| Nonces | Random, 12 bytes in each frame, under a key for each object | A salt of 16 bytes and a derived key for each upload of a part: more bytes, and more to explain |
| Binding a frame to its part's number | No | It needs the numbers in the metadata, and protects only against somebody who writes the disks, who could exchange whole objects anyway. |
| The size that listings show | The index entry has the overhead | Computing it from the stored size fails for uneven parts. |
| A range | Open where the bucket's default suggests, and again if that does not cover the frames | Asking replicas to translate would put encryption below the register. A range of an object that differs from its bucket, or beyond its first part, may cost a second read. |
| Nodes with different files | Every node is asked before a master key is first used | A report of ids in the map: one more change, and it would be stale. |
| When the first key is made | At the first encrypted write, which so needs every node | At founding: an operator who never encrypts would still have to keep the file. |
| A node without the key | Not ready, but its disks serve | Refusing to start: an outage of a key service would take replicas away. |
| The file's setting | A default place | Writing it into each configuration, which the release before could then not read. |
| An export | Ciphertext, with its cluster key. `put-back` wraps the object's key anew. | Decrypting: it would leave plaintext in a folder, and cannot work for SSE-C. |
| Folders' keys in an export | A file of their own | As objects, they would be put back into a new bucket, where no read looks. |
| The customer's key on a completion | Checked if it is sent | Demanding it, as Ceph does: the completion has no use for it. |

## What was seen

The tests search every file of a cluster for the content, after puts, parts, copies, forms, links and the console, with a plain object as a control. The simulator has scenes of the cluster keys, but no encrypted objects in its random runs: below the frontend they are bytes like any others.

Ceph's s3-tests, with the marks `encryption`, `sse_s3` and `bucket_encryption`, ran once, before bucket policies were built: 79 of 147 passed, and 1 was skipped.
Of the 67 failures, 57 name KMS and 4 need policies. The last attempt's three that demand the customer's key on a completion, and two that want 400 for a missing part, fail as before.
One wanted 400 for a method on a read, where Cairn gave 501. That was changed, and the suite not run again.

Four writers made 868 versions on four nodes, by puts, parts and copies, through six rotations and sixteen kills. Each old master key was dropped at once. Every version was read back right.

## The cost

Operations for each core-second of the servers, from `cairn bench --objects 500 --clients 8 --duration 4s` on three nodes of `cairn dev`, in a release build. Plain and encrypted runs alternated, and those with a folder's key came last.
Other work kept a load of over 100 on the machine's 32 cores, so only a large difference means anything.

| Workload | Plain | With a cluster key | With a folder's key |
|---|---|---|---|
| `thumbnails` | 1,281, 1,350, 1,350 | 1,204, 1,392, 1,188 | 910, 969, 997 |
| `archive` | 729, 681, 682 | 711, 799, 719 | not run |

Encryption itself is lost in that noise. A folder's key cost about a quarter, as each put lists it and reads it again before the commit. All keys of that run lay in one folder. Nothing was measured on hard disks. [Later runs on a quiet machine](flash-measured-again.md#many-clients) show what encryption costs.
