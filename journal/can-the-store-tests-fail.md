# Can the store's tests fail?

**Problem.** The conformance tests found one bug in the store in their first minutes, and then none. That says either that the store is
right or that the tests are blind.

## Leaving out each kind of edge

The first seed that fails, counting from 0, on a disk with no faults but crashes:

| Left out | Seed | What was seen |
|---|---|---|
| `BatchBeforeAcknowledgement` | 0 | An acknowledged write is gone |
| `BatchBeforeSight` | 0 | A read of bytes that were not on the disk yet |
| `HoldBeforeReset` | 1 | A slow client's object is damaged |
| `RunBeforeRoot` | 2 | The manifest is unreadable |
| `MoveBeforeIndex` | 3 | A read of a copy that had not landed |
| `LogBeforeRoot` | 7 | The root claims batches that were never durable |
| `BatchBeforeBatch` | 8 | An acknowledged delete is gone |
| `IndexBeforeReset` | 88 | An entry dangles |
| `RootBeforeReset` | 477 | The log has overwritten an index extent |
| `RecoveryBeforeWrite` | 836 (aimed) | All four roots are torn |
| `RootBeforeRoot` | 1,182 | The same |
| `CheckpointBeforeReset` | 1,221 | The log is cut |
| `ReadBeforeReset` | 3,453 | A read of an extent that was being overwritten |

Two of these taught us something.

- **Retries hide bugs.** Without `ReadBeforeReset`, a read gets wrong bytes, fails its checksum, is tried again at the chunk's new place, and
  succeeds. No client could tell. So the simulator also demands that a healthy disk is never read twice.
- **`RecoveryBeforeWrite` was at first caught for the wrong reason.** Leaving it out also let formatting race with its own erasing of the old
  roots, and seed 47 found that. With formatting taken out of it, 40,000 random scenarios found nothing. It takes a kill between the two root
  writes, and then a power cut that tears both areas. Our first aimed scenario missed as well, because it cut the power after 3 to 15 I/Os,
  when recovery is still reading. It is caught at 10 to 40.
