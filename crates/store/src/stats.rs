//! What a store says about itself.

use serde::{Deserialize, Serialize};

use crate::{Controls, IoStats, Watermarks};

/// The state of a store, and what it has done since it was opened.
#[derive(Debug, Clone, Copy, Default)]
pub struct Stats {
    /// How many batches the disk has made durable in its life. A disk that shows fewer than it
    /// once did has lost writes.
    pub flush_count: u64,
    /// Puts are refused when they would take `used_bytes` above this.
    pub capacity_bytes: u64,
    /// Objects, uploads in progress, replaced objects still being read, and the index's share.
    pub used_bytes: u64,
    /// The chunks that the index points at.
    pub live_bytes: u64,
    /// Extents that may be written.
    pub free_extents: u32,
    /// Extents that will be free once what their reset waits for is durable.
    pub resetting_extents: u32,
    /// Extents that are cut into small ones, for large bodies.
    pub split_extents: u32,
    /// What may be written of those.
    pub hole_bytes: u64,
    /// Extents that were split before this opening, and whose holes have not been found yet.
    pub unsurveyed_extents: usize,
    /// Pieces of bodies that will be holes once what their reset waits for is over.
    pub resetting_pieces: usize,
    /// Whether a piece of a body is on its way to being durable.
    pub writing_body: bool,
    /// The counts of free extents at which garbage collection starts and writes wait.
    pub watermarks: Watermarks,
    /// The free extents that are kept for compacting the index, and are not lent to clients.
    pub compaction_reserve_extents: u32,
    /// Writes that have been admitted, and wait to join the log.
    pub waiting_writes: usize,
    /// The control loops that are acting.
    pub controls: Controls,
    /// Objects and tombstones.
    pub entries: u64,
    /// How many runs the index has.
    pub index_runs: usize,
    /// Their size on disk, counting one copy.
    pub index_bytes: u64,
    /// The memory that the index takes now.
    pub index_memory_bytes: u64,
    /// Bytes that have been handed in and are not yet durable: a measure of backlog.
    pub queued_bytes: u64,
    /// Whether the device behaves like a hard disk, and so has its requests put in order.
    pub seeks: bool,
    /// Whether a checkpoint is under way.
    pub checkpointing: bool,
    /// Whether garbage collection is in the middle of an extent.
    pub moving: bool,
    /// How much of the current pass of scrub is done, if one has begun.
    pub scrubbed_percent: Option<u8>,
    /// Its flash area.
    pub flash: FlashStats,

    /// Reads, writes, flushes and resets.
    pub io: IoStats,
    /// Bytes of bodies written, in the log or beside it.
    pub put_bytes: u64,
    /// Those in the log, with the frames, records, echoes and padding of their batches.
    pub logged_bytes: u64,
    /// Bytes copied by garbage collection, but for those from flash.
    pub moved_bytes: u64,
    /// Extents that garbage collection set out to empty.
    pub reclaimed_extents: u64,
    /// Those of them that were split.
    pub reclaimed_splits: u64,
    /// Objects that garbage collection has moved to pieces of their own.
    pub moved_pieces: u64,
    /// Pieces of bodies that have become holes.
    pub piece_resets: u64,
    /// Large bodies that went to the log, as there was no hole and no extent to split.
    pub bodies_sent_to_log: u64,
    /// Passes over the index for garbage collection and scrub.
    pub reverse_index_builds: u64,
    /// Entries of the index that scans and background work have gone through.
    pub walked_entries: u64,
    /// Observers that took over from a checkpoint, and were not shown the whole index.
    pub restored_observers: u64,
    /// Checkpoints completed.
    pub checkpoints: u64,
    /// Compactions completed.
    pub compactions: u64,
    /// Compactions given up for lack of room.
    pub abandoned_compactions: u64,
    /// Reads that failed or did not verify. On a healthy disk there are none.
    pub rereads: u64,
    /// Times that writers waited for room, and nothing under way would have brought any.
    pub stalls: u64,
    /// Times that no remedy helped, and writes that had been admitted were refused after all.
    pub refused_after_admission: u64,
}

/// The state of a store's flash area, and what it has done since the store was opened.
#[derive(Debug, Clone, Copy, Default)]
pub struct FlashStats {
    /// The size of the area that the superblock names. With 0 there is none.
    pub extents: u32,
    /// Those that the log could take now.
    pub free_extents: u32,
    /// The chunks there that the index points at.
    pub live_bytes: u64,
    /// See [`Handle::flash_backlog_percent`](crate::Handle::flash_backlog_percent).
    pub backlog_percent: u8,
    /// Whether an area is being taken or left.
    pub is_changing: bool,
    /// Bytes moved from there to the platter.
    pub moved_bytes: u64,
    /// Extents that the log took on the platter, as none was free on flash.
    pub spills: u64,
}

/// What a stretch of consecutive extents holds, in percent. The rest of it is dead.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fill {
    /// Chunks that are needed.
    pub live: u8,
    /// Extents of the index.
    pub index: u8,
    /// Room that has not been written since it was reset.
    pub free: u8,
}
