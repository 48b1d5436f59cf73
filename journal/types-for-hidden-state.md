# Types for hidden state, and disk format 4

## The problem

Fixes had avoided changing stored formats, so new state hid in old fields. An earlier study listed it: eight kinds of local note lay in the versions of tombstones, as only those
could be written to a full disk. A stamp's `writer` was a digest, and `step: 1` meant "this release notes acceptances". A claim had an epoch in its time, and a counter split over
its parts and its tags id. "Disputed" was the top bit of `born`, and code compared that number with epochs both with and without the bit. `crates/store/FORMAT.md` showed none of it.
While this was being built, two more fixes packed their state in the same way, one of them eight digests into four fields. So it would have gone on.

## Notes

| Option | For | Against |
|---|---|---|
| Small objects, with room kept for them | No new form of entry | A chunk can rot, where the index has two copies. Each read costs a seek, and garbage collection moves them |
| A table in the manifest | Apart from all keys | Needs a record of its own in the log, and the whole catalog would be written at each checkpoint |
| **A form of index entry with a value** | The log, the checkpoints, both copies and "the higher version wins" all apply as they are | `stat` and `scan` show it as a tombstone |

Only the last was built. The store knows no types; `cluster/src/notes/table.rs` has one row for each kind, and a row does not compile without a decision on its old form.

**Converting.** I first meant to write the new notes under new keys and then forget the old ones. A crash in between leaves both, and every reader must then choose. In place, the new
note must outrank a tombstone whose version is full of packed fields, and must not outrank a later note. The rule that was built is the one that already mends damage: at an equal
version, a note replaces a tombstone. So a conversion is one record that changes no order, and can be repeated or raced.

Conversion at opening is not enough. A lost or misplaced disk hands over its keys without opening, and one with a lost leaf takes no writes at all. So both forms are read.

A note that passes its checksum and cannot be decoded keeps the disk closed, and is no reason to give it up.

## Extensions

An object's extension is part of its attributes, and not a field beside them. Attributes already travel through every commit, copy, repair and record of a loss, so none of those paths
had to change, and none can drop it. It is 41 bytes inline, as `Stat` is `Copy`; the longest head of a claim takes 39. That adds 40 bytes to each `Stat` in memory, and to the largest
request (from 240 to 280). On disk and on the wire an empty one takes nothing. A claim's entry grows by up to 35 bytes, for as long as it is unfinished.

The alternative was to leave a claim's bytes as they were, behind a typed reader. That needs no second decoder. But an extension with no user would have had no simulated run behind it
when a version's lock came to rest on it.

An entry with no object can carry a value, as a note does. But `Stat` and a delete's commit do not carry it yet, so a dated tombstone needs that wiring, and no new form on disk.

A veto is still the tombstone of an upload that never was. It must last exactly as long as a tombstone does, and stored ones are found by that key.

## The dispute

`born` is now a `Birth`, with the same bits. A field `disputed: bool` beside it would have been plainer, but `Version { born: 0, ..version }` clears the dispute in seven places, and
would have stopped doing so in silence. With a type of its own, every comparison with an epoch failed to compile, and was rewritten to mean exactly what it had meant.

## Checks

The store's simulator writes notes, notes over their own tombstones, and objects with extensions. The seeds that once failed are replayed without these, so that they run as they did.
`old_notes.rs` turns every note of a full disk back into a tombstone, and cuts the power while it converts. It fails without the rule for equal versions.
It passes if notes are admitted as tombstones are, so `sim/tests/store/notes.rs` was added for that.
