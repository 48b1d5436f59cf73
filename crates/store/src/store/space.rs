//! Who may use how much of the disk, so that it never fills up in a way that it cannot undo.
//!
//! There are two limits. *Admission* compares what is stored with what garbage collection can be
//! sure to fit, and refuses a put outright. *Room* compares the free extents with what those who
//! free extents need, and only makes an admitted write wait for them. The closer a writer's work is
//! to freeing room, the deeper it may dip: chunks least, then records, moves, compactions,
//! checkpoints.

use cairn_disk::Priority;

use super::compaction::Room;
use super::operation::Halt;
use super::{HoldId, Output, Phase, Store};
use crate::block::CHECKSUM_BYTES;
use crate::index::half_bytes;
use crate::{Error, Event};

/// Extents that never count towards capacity: three for the log, one for GC output, four for the
/// index's rounding, five between the levels of [`Need`], and two for garbage collection to start
/// early.
const RESERVED_EXTENTS: u32 = 15;

/// A byte of the index is stored twice, needs as much again while it is compacted, and has
/// overhead.
pub const INDEX_WEIGHT: u64 = 5;

/// The last extents that clients may fill are for small puts. A hard disk adds them to its
/// headroom.
const THROTTLED_EXTENTS: u32 = 2;

/// With this many runs, lookups are slow enough that writers should wait for compactions.
const MOST_RUNS: usize = 32;

/// What somebody is about to append. Each may take at most one extent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// The record of a chunk's move.
    Move,
    /// An extent for GC output.
    GcOutput,
    /// The record of a client's write.
    Record,
    /// A client's bytes.
    Chunk,
    /// The same, of a long body or a copy.
    Stream,
}

impl Need {
    pub const ALL: [Self; 5] =
        [Self::Move, Self::GcOutput, Self::Record, Self::Chunk, Self::Stream];

    pub fn spare_extents(self) -> u32 {
        match self {
            Self::Move => 0,
            Self::GcOutput => 1,
            Self::Record => 3,
            Self::Chunk | Self::Stream => 4,
        }
    }
}

/// How much garbage collection has borrowed of the room that is kept for a compaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Loan {
    /// All but one extent.
    Most,
    /// That one too, but only to record moves that are already written. Their sources then go.
    All,
}

impl Store {
    pub fn capacity_bytes(&self) -> u64 {
        let geometry = &self.medium.geometry;
        let extents = geometry.extents() - RESERVED_EXTENTS - self.headroom_extents();
        u64::from(extents) * u64::from(geometry.packed_bytes()) / 100 * 99
    }

    pub fn used_bytes(&self) -> u64 {
        let chunks = self.medium.extents.live_bytes + self.medium.extents.held_bytes;
        chunks + self.holds.reserved_bytes + INDEX_WEIGHT * self.index.tally.bytes
    }

    /// Reserves room for an upload and `extra_bytes` of key and metadata, unless it has it already.
    pub(super) fn admit(&mut self, upload: HoldId, extra_bytes: usize) -> Result<(), Error> {
        let geometry = self.medium.geometry;
        let (capacity_bytes, used_bytes) = (self.capacity_bytes(), self.used_bytes());
        let state = self.upload(upload)?;
        if state.reserved_bytes.is_some() {
            return Ok(());
        }
        let chunks = state.size_bytes.div_ceil(geometry.chunk_bytes().into()) + 1;
        if chunks > geometry.most_chunks() as u64 {
            return Err(Error::TooLarge);
        }
        let blocks = state.size_bytes.div_ceil(geometry.block_bytes.into()) + 1;
        let entry_bytes = INDEX_WEIGHT * (64 + 16 * chunks) + extra_bytes as u64;
        let bytes = state.size_bytes + blocks * u64::from(CHECKSUM_BYTES) + entry_bytes;
        if bytes > capacity_bytes {
            return Err(Error::TooLarge);
        } else if used_bytes + bytes > capacity_bytes {
            return Err(Error::Full);
        }
        state.reserved_bytes = Some(bytes);
        self.holds.reserved_bytes += bytes;
        Ok(())
    }

    /// Has an upload with no body admitted, however full the disk is.
    pub fn waive_admission(&mut self, upload: HoldId) {
        if let Some(state) = self.holds.upload(upload) {
            state.reserved_bytes = Some(0);
        }
    }

    /// Tombstones for keys that are not here may go a little beyond the capacity.
    pub fn has_room_for_entry(&self) -> bool {
        self.used_bytes() < self.capacity_bytes() + u64::from(self.medium.geometry.extent_bytes)
    }

    pub(super) fn need(&mut self, need: Need) -> Result<(), Halt> {
        match self.phase {
            Phase::ReadOnly => Err(Error::Unknown.into()),
            _ if self.has_room(need) || std::mem::take(&mut self.last_resort) => Ok(()),
            _ => Err(Halt::NoRoom(need)),
        }
    }

    pub(super) fn has_room(&self, need: Need) -> bool {
        let Self { config, index, log, medium, .. } = self;
        let checkpoints_keep_up = index.memtable.bytes() < 2 * config.memtable_bytes
            && log.grown_bytes() < 2 * config.checkpoint_bytes;
        let pace_is_right = match need {
            Need::Move | Need::GcOutput => checkpoints_keep_up,
            Need::Record => checkpoints_keep_up && index.runs.len() < MOST_RUNS,
            Need::Chunk => checkpoints_keep_up && medium.scheduler.has_window(),
            Need::Stream => {
                self.has_room(Need::Chunk)
                    && !medium.scheduler.is_turn_full()
                    && !self.is_throttling()
            }
        };
        pace_is_right && medium.extents.free_count() > self.reserve_for(need)
    }

    /// Whether the disk is reclaiming and not keeping up. What room it makes then goes to small
    /// puts first, which are most of the requests and few of the bytes.
    fn is_throttling(&self) -> bool {
        let least = || match self.medium.scheduler.seeks() {
            true => self.low_water() + THROTTLED_EXTENTS + 1,
            false => self.low_water().min(self.reserve_for(Need::Chunk) + THROTTLED_EXTENTS + 1),
        };
        (self.gc.is_moving() || self.gc.is_reading()) && self.medium.extents.free_count() < least()
    }

    /// Whether any writer waits for free extents.
    pub(super) fn is_short_of_room(&self) -> bool {
        self.queues.has_waiters()
            && (self.medium.extents.free_count() <= self.reserve_for(Need::Chunk)
                || self.is_throttling())
    }

    /// The free extents that `need` must leave alone.
    pub(super) fn reserve_for(&self, need: Need) -> u32 {
        let compaction = match (self.gc.borrows, need) {
            (Some(Loan::All), Need::Move) => 0,
            (Some(_), Need::Move | Need::GcOutput) => self.kept_for_compactions().min(1),
            _ => self.kept_for_compactions(),
        };
        self.checkpoint_extents() + compaction + need.spare_extents()
    }

    /// Checkpoints may have eaten into the room that moves must leave for a compaction, so that
    /// neither can go on. Moves then borrow that room, as they give back more. Returns whether that
    /// is new.
    fn lend_to_gc(&mut self) -> bool {
        let loan = Some(if self.gc.borrows.is_none() { Loan::Most } else { Loan::All });
        self.gc.is_moving() && std::mem::replace(&mut self.gc.borrows, loan) != loan
    }

    /// The free extents that garbage collection keeps ready even when the disk is busy.
    pub(super) fn low_water(&self) -> u32 {
        self.reserve_for(Need::Chunk) + self.headroom_extents().max(2)
    }

    /// What writing out the updates so far may take.
    pub(super) fn checkpoint_extents(&self) -> u32 {
        let manifest_bytes = 8 * u64::from(self.medium.geometry.extents());
        // What a checkpoint has stored has left the free extents already.
        let stored_bytes = self.checkpoints.stored_bytes() * 4 / 5;
        let left_bytes = self.index.unwritten_bytes().saturating_sub(stored_bytes);
        self.index_extents_for(left_bytes + manifest_bytes)
    }

    pub(super) fn index_extents_for(&self, bytes: u64) -> u32 {
        let extents = (bytes + bytes / 4).div_ceil(half_bytes(&self.medium.geometry).into());
        extents.clamp(1, self.medium.geometry.extents().into()) as u32
    }

    /// Background work is a client's work too, once a client is waiting for the room that it makes.
    pub(super) fn background_priority(&self) -> Priority {
        let short = self.medium.extents.free_count() <= self.reserve_for(Need::Chunk);
        if short { Priority::Bulk } else { Priority::Background }
    }

    /// A larger disk takes longer to reverse index, and so starts reclaiming sooner.
    fn headroom_extents(&self) -> u32 {
        self.medium.geometry.extents() / 256
    }

    /// If somebody waits for room and nothing under way will bring any, tries the next remedy,
    /// down to refusing them. So nothing ever hangs. Returns whether it did anything.
    pub(super) fn relieve_stall(&mut self) -> bool {
        let waiting = self.queues.has_waiters() || self.checkpoints.is_running();
        if !waiting || self.medium.scheduler.is_busy() || self.walks.any() || self.gc.is_reading() {
            return false;
        }
        if self.checkpoints.is_running() {
            self.outputs.push_back(Output::Event(Event::Failed(Error::Full)));
            self.outputs.push_back(Output::Stopped(Error::Full));
            return false;
        }
        self.stats.stalls += 1;
        if !self.log.filled().is_empty()
            || self.index.unwritten_bytes() > 0
            || self.compactions.retired
        {
            self.checkpoints.request();
        } else if self.recall_compaction_room() {
            self.gc.reconsider();
        } else if !self.compactions.compact_all_if_useful()
            && !self.start_compaction(Room::Untried)
            && !self.lend_to_gc()
        {
            // Only a delete can still help, so it may have what a compaction was being saved for.
            self.last_resort = self.medium.extents.free_count() > self.checkpoint_extents() + 1;
            if !(self.last_resort && self.resume_first(Need::Record)) {
                self.stats.refused_after_admission += 1;
                self.refuse_waiting(&Error::Full);
            }
            self.last_resort = false;
        }
        true
    }
}
