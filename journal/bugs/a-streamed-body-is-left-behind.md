# A large put fails if its members all move before the commit

Kind: error. Status: fixed. Found by: the scene in which three nodes become twelve, after another change had shifted its timing.

**How it showed.** A streamed put waited 0.43 s for its date's second. Meanwhile moves replaced all three members of its partition, and it got 503 with every node well. Any long upload during a growth or a drain could meet it.

**Cause.** A body of over one window goes to the disks that are members when it begins. One that joins later copies the object from a member that has committed it. With no such member left, nobody could commit.

**Fix.** If members say that they lack the body, none has flushed it, and a disk that took it has left, the coordinator reads it back from there (`Recall`, then `Read`). It streams it to the present members under a new lease, and sends the same version again (`coordinator/restream.rs`).
That is in the one loop that sends every commit, so it covers parts, copies and the claims of conditional puts. Nothing is visible before the commit, and each block keeps its checksum. The commit is fenced and sealed like any that is sent again.
A store reads only objects, so the former member commits the body under a local key, opens it and forgets the key (`replica/recall.rs`). If a crash comes between, the disk frees the key within a quarter of a lease.

| Not chosen | Why |
|---|---|
| The former member commits it, and hands it over | A write outside the fence of the epoch, which could appear after the client was told of a failure and had written again. |
| A move waits for the uploads of its last holder | One slow client would hold up a rebuild or a drain. |
| The stream follows each move | A new member needs the windows that have gone by, so it is the same reading back, and for every move. |
| A way to read an upload in the store | Garbage collection would have to keep a third kind of hold in step. The local key needs no change there. |

**Test.** `stranded_bodies.rs`: moves during the stream, the reservation and the commit; each kind of write; former members that have restarted; a later put that must stand.

**Cost.** Such a put takes as long again as its body needs to be read and sent, one window at a time. That was not timed. Every streamed put has an entry in a table of its coordinator from its last window to its end.
The put still fails, with 503, if every former member has restarted, is gone or has let the lease of a minute run out. Each body is read back only once.
