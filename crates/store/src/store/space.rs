//! Who may use how much of the disk, so that it never fills up in a way that it cannot undo.
//!
//! There are two limits. *Admission* compares what is stored with what garbage collection can be
//! sure to fit, and refuses a put outright. The *reserve* is the free extents that the work of
//! freeing extents needs, and only makes an admitted write wait. The closer a writer's work is to
//! freeing room, the deeper it may dip: chunks least, then records, moves, compactions,
//! checkpoints.

use cairn_disk::Priority;

use super::compaction::Room;
use super::operation::Halt;
use super::{HoldId, Output, Phase, Store};
use crate::block::CHECKSUM_BYTES;
use crate::index::{Mirrored, half_bytes};
use crate::place::ExtentId;
use crate::tuning::{
    HEADROOM_SHARE, HEADROOM_WAIT_SHARE, INDEX_WEIGHT, MOST_RUNS, RESERVED_EXTENTS,
};
use crate::{Control, Error, Event, Watermarks};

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
    /// A piece of a body, beside the log. Without a hole or an extent, it needs the log.
    Piece,
}

impl Need {
    pub const ALL: [Self; 6] =
        [Self::Move, Self::GcOutput, Self::Record, Self::Chunk, Self::Stream, Self::Piece];

    pub fn spare_extents(self) -> u32 {
        match self {
            Self::Move => 0,
            Self::GcOutput => 1,
            Self::Record => 3,
            Self::Chunk | Self::Stream | Self::Piece => 4,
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
        let extents = geometry.extents() - RESERVED_EXTENTS - Watermarks::step(geometry);
        u64::from(extents) * u64::from(geometry.packed_bytes()) / 100 * 99
    }

    pub fn longest_body_bytes(&self) -> u64 {
        self.medium.geometry.longest_body_bytes()
    }

    pub fn used_bytes(&self) -> u64 {
        let chunks = self.medium.extents.needed_bytes();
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
        if state.size_bytes > geometry.longest_body_bytes() {
            return Err(Error::TooLarge);
        }
        let chunks = state.size_bytes.div_ceil(geometry.chunk_bytes().into()) + 1;
        let blocks = state.size_bytes.div_ceil(geometry.block_bytes.into()) + 1;
        let entry_bytes = INDEX_WEIGHT * (64 + 16 * chunks) + extra_bytes as u64;
        let bytes = state.size_bytes + blocks * u64::from(CHECKSUM_BYTES) + entry_bytes;
        if bytes > capacity_bytes {
            return Err(Error::TooLarge);
        }
        let bytes = bytes - state.unreserved_bytes;
        if used_bytes + bytes > capacity_bytes {
            return Err(Error::Full);
        }
        state.reserved_bytes = Some(bytes);
        self.holds.reserved_bytes += bytes;
        Ok(())
    }

    /// Has admission leave out the upload's body.
    pub fn defer_reservation(&mut self, upload: HoldId) {
        if let Some(state) = self.holds.upload(upload) {
            state.unreserved_bytes = state.size_bytes;
        }
    }

    /// Reserves room for what an upload has received and has none for.
    pub(super) fn admit_received(&mut self, upload: HoldId) -> Result<(), Error> {
        let free_bytes = self.capacity_bytes().saturating_sub(self.used_bytes());
        let state = self.upload(upload)?;
        let to_come = state.size_bytes.saturating_sub(state.received_bytes);
        let bytes = state.unreserved_bytes.saturating_sub(to_come);
        if bytes > free_bytes {
            return Err(Error::Full);
        }
        state.unreserved_bytes -= bytes;
        *state.reserved_bytes.get_or_insert(0) += bytes;
        self.holds.reserved_bytes += bytes;
        Ok(())
    }

    /// Has an upload admitted and counted as if it copied what it links.
    pub fn charge_links(&mut self, upload: HoldId) {
        if let Some(state) = self.holds.upload(upload) {
            state.pays_for_links = true;
        }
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
            _ => {
                self.controls.note(self.reason_to_wait(need));
                Err(Halt::NoRoom(need))
            }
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
            Need::Piece => return medium.scheduler.has_body_window(),
            Need::Stream => {
                self.has_room(Need::Chunk)
                    && !medium.scheduler.is_turn_full()
                    && !self.is_throttling()
            }
        };
        pace_is_right && medium.extents.free_count() > self.reserve_for(need)
    }

    fn reason_to_wait(&self, need: Need) -> Control {
        if need != Need::Piece && self.medium.extents.free_count() <= self.reserve_for(need) {
            Control::SpaceWait
        } else if need == Need::Stream && self.is_throttling() {
            Control::LargeWriteThrottle
        } else {
            Control::WriteBackpressure
        }
    }

    /// Whether garbage collection runs and does not keep up. Small puts then get its room first.
    pub(super) fn is_throttling(&self) -> bool {
        // With flash, what it has emptied is free only after the next checkpoint.
        let awaits_resets = self.medium.extents.open_flash > 0
            && self.medium.extents.resetting > 0
            && self.checkpoints.is_running();
        (self.gc.is_moving() || self.gc.is_reading() || awaits_resets)
            && self.medium.extents.free_count() < self.watermarks().throttle
    }

    pub(super) fn watermarks(&self) -> Watermarks {
        let (geometry, min) = (&self.medium.geometry, self.reserve_for(Need::Chunk));
        let extents_of = |bytes| (bytes / u64::from(geometry.extent_bytes)) as u32;
        // Holes are left to later bodies, so collecting does not free them.
        let spare_bytes = self.spare_bytes().saturating_sub(self.medium.extents.pieces.hole_bytes);
        let marks = match self.seeks() {
            true if self.has_taken_bodies && self.medium.extents.open_flash > 0 => {
                Watermarks::for_large_bodies(geometry, min, extents_of(spare_bytes))
            }
            true => Watermarks::for_hard_disk(geometry, min, extents_of(spare_bytes)),
            false => Watermarks::for_flash(geometry, min, extents_of(self.headroom.bytes)),
        };
        let unsaved = self.compaction_reserve.unsaved(self.compaction_demand());
        Watermarks { high: marks.high.max(marks.low + unsaved), ..marks }
    }

    /// Only a disk that seeks has a band.
    pub(super) fn place_band(&mut self) {
        let percent = self.config.band_percent.filter(|_| self.seeks());
        let middle = |percent| ExtentId(self.medium.geometry.extents() * u32::from(percent) / 100);
        self.medium.extents.band = percent.map(middle);
    }

    pub(super) fn adapt_headroom(&mut self) {
        let waiting = self.queues.waiting_count() > 0
            && (self.medium.extents.free_count() <= self.reserve_for(Need::Chunk)
                || self.is_throttling());
        let too_long = self.config.latency_limits.put / HEADROOM_WAIT_SHARE;
        self.headroom.observe(waiting, self.medium.scheduler.now(), too_long);
        let extent_bytes = self.medium.geometry.extent_bytes.into();
        let most_bytes = self.spare_bytes() / u64::from(HEADROOM_SHARE);
        self.headroom.adapt(self.medium.extents.clock, extent_bytes, most_bytes);
        if self.headroom.bytes >= extent_bytes && !self.seeks() {
            self.controls.note(Control::Headroom);
        }
    }

    /// What would be free if there were no garbage.
    pub(super) fn spare_bytes(&self) -> u64 {
        self.medium.geometry.disk_bytes.saturating_sub(self.used_bytes())
    }

    /// The free extents that `need` must leave alone.
    pub(super) fn reserve_for(&self, need: Need) -> u32 {
        let kept = self.compaction_reserve.kept(self.compaction_demand());
        let compaction = match (self.gc_loan, need) {
            (Some(Loan::All), Need::Move) => 0,
            (Some(_), Need::Move | Need::GcOutput) => kept.min(1),
            _ => kept,
        };
        self.checkpoint_extents() + compaction + need.spare_extents()
    }

    /// Checkpoints may have eaten into the room that moves must leave for a compaction, so that
    /// neither can go on. Moves then borrow that room, as they give back more. Returns whether that
    /// is new.
    fn lend_to_gc(&mut self) -> bool {
        let loan = Some(if self.gc_loan.is_none() { Loan::Most } else { Loan::All });
        self.gc.is_moving() && std::mem::replace(&mut self.gc_loan, loan) != loan
    }

    /// What writing out the updates so far may take.
    pub(super) fn checkpoint_extents(&self) -> u32 {
        // What a checkpoint has stored has left the free extents already.
        let stored_bytes = self.checkpoints.stored_bytes() * 4 / 5;
        let left_bytes = self.index.unwritten_bytes().saturating_sub(stored_bytes);
        self.index_extents_for(left_bytes + self.extent_table_bytes())
    }

    /// About what a manifest takes for the extents. That is nearly all of it, unless runs have piled up.
    fn extent_table_bytes(&self) -> u64 {
        8 * u64::from(self.medium.geometry.extents())
    }

    pub(super) fn manifest_bytes(&self) -> u64 {
        let pieces: usize = self.index.runs.iter().map(|run| run.directory.len()).sum();
        self.extent_table_bytes() + (pieces * size_of::<Mirrored>()) as u64
    }

    pub(super) fn index_extents_for(&self, bytes: u64) -> u32 {
        let extents = (bytes + bytes / 4).div_ceil(half_bytes(&self.medium.geometry).into());
        extents.clamp(1, self.medium.geometry.extents().into()) as u32
    }

    /// Background work is a client's work too, once a client is waiting for the room that it makes.
    /// A hard disk must not let it come to that. Its bodies would go to the log, which makes room
    /// dearer still. So it hurries once half of its headroom is gone.
    pub(super) fn background_priority(&self) -> Priority {
        if self.slack_bytes() == 0 || self.is_flash_urgent() {
            Priority::Bulk
        } else {
            Priority::Background
        }
    }

    /// How much may be written before garbage collection hurries.
    pub fn slack_bytes(&self) -> u64 {
        let Watermarks { min, low, high, .. } = self.watermarks();
        let mark = if self.seeks() { low.midpoint(high) } else { min };
        let extents = self.medium.extents.free_count().saturating_sub(mark);
        u64::from(extents) * u64::from(self.medium.geometry.extent_bytes)
    }

    /// A *stall* is when somebody waits for room and nothing under way will bring any. This tries
    /// the next remedy, down to refusing them, so nothing ever hangs. Returns whether it did one.
    pub(super) fn relieve_stall(&mut self) -> bool {
        let waiting = self.queues.waiting_count() > 0
            || self.checkpoints.is_running()
            || self.flash.is_pressing();
        if !waiting || self.medium.scheduler.is_busy() || self.walks.any() || self.gc.is_reading() {
            return false;
        }
        // It may have pinned an extent of flash, and lets go of that when its read ends.
        if self.flash.is_pressing() && self.scrub.scanner.is_reading() {
            return false;
        }
        if self.checkpoints.is_running() {
            self.outputs.push_back(Output::Event(Event::Failed(Error::Full)));
            self.outputs.push_back(Output::Stopped(Error::Full));
            return false;
        }
        self.stats.stalls += 1;
        self.controls.note(Control::Stall);
        if !self.log.filled().is_empty()
            || self.index.unwritten_bytes() > 0
            || self.compactions.retired
            || self.checkpoints.is_awaited()
        {
            self.checkpoints.request();
        } else if self.recall_compaction_reserve() {
            self.victims.reconsider();
        } else if !self.compactions.compact_all_if_useful()
            && !self.start_compaction(Room::Untried)
            && !self.lend_to_gc()
            && !self.victims.take_back()
            && !self.pack_newest_runs()
        {
            // Only a delete can still help, so it may have what a compaction was being saved for.
            self.last_resort = self.medium.extents.free_count() > self.checkpoint_extents() + 1;
            if !(self.last_resort && self.resume_first(Need::Record)) {
                self.stats.refused_after_admission += u64::from(self.queues.waiting_count() > 0);
                self.flash.refuse_waiters(&Error::Full);
                self.refuse_waiting(&Error::Full);
            }
            self.last_resort = false;
        }
        true
    }
}
