# `status` says to replace every disk on a full file system

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** Of each sparse disk it said "was away too long" and "has failed (No space left on device); replace it". To do so would have lost everything, and making room was all that it took.

**Cause.** The store gave the same advice for every error of a device. The map has one state for a disk that has failed and for one that was away.

**Fix.** `IoError::advice` goes by the cause: make room, make it writable, or replace the drive and keep it until the cluster is whole. The trouble reads "has failed or was away too long".

**Where else it was sought.** The advice for a drive that hangs or fails every read now also says to keep it, as one controller or cable can do that to many.

**Test.** `crates/cairn/tests/faults/no_room.rs`, on a real file system that fills.

**Cost.** None.
