//! Garbage collection: moving what is live out of an extent, so that it can be reset.
//!
//! ```text
//! read ─> copy to a GC output extent ─> durable ─> index updates ─> confirmed ─> reset
//! ```
//!
//! This is the mechanism. `victims.rs` says when it runs, and on which extent.
//!
//! The copies are kept apart from new data, as what has lived this long is likely to live longer.
//! An extent is reset when its count of needed bytes reaches zero, and for no other reason: if a
//! scan ever missed a chunk, the result would be an extent that stays, not one that goes.

use std::collections::VecDeque;

use cairn_disk::{Activity, Buffer, IoError};

use super::extent_scan::{ExtentScanner, Purpose};
use super::scanned::{Blame, Scanned};
use super::space::Need;
use super::{Output, Store};
use crate::chunk::Chunk;
use crate::entry::Entry;
use crate::extent::Role;
use crate::log::Record;
use crate::place::{ExtentId, Place};
use crate::scheduler::Dependency;
use crate::tuning::{MOVES_IN_FLIGHT, PIECES_IN_FLIGHT, TICKS_TO_CHECKPOINT};
use crate::{Edge, Event, Key};

/// After so many ticks in a row of waiting for right reads, the store stops.
const MOST_TICKS_IN_DOUBT: u32 = 600;

/// Where copies go.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Target {
    /// To the GC output extent.
    Head,
    /// To a piece of a split extent.
    Piece,
}

/// Chunks that were copied together, and whose owners do not know yet.
struct Move {
    /// From where, to where, and whether it was intact. In the order of the first.
    chunks: Vec<(Chunk, Chunk, bool)>,
    /// How many of them no entry points at any more.
    done: usize,
    /// Where the next copies go. With `None` these are a piece of their own, which is pinned.
    end: Option<Place>,
    bytes: u32,
    written: Dependency,
}

impl Move {
    fn moved(&self, chunk: &Chunk) -> Option<(Chunk, bool)> {
        let nth = self.chunks.binary_search_by_key(chunk, |moved| moved.0).ok()?;
        Some((self.chunks[nth].1, self.chunks[nth].2))
    }
}

#[derive(Default)]
pub struct Gc {
    pub scanner: ExtentScanner,
    moves: VecDeque<Move>,
    /// Where the next copies go.
    head: Option<Place>,
    /// The same, as far as the log knows.
    pub logged_head: Option<Place>,
    /// The reads of a chunk have disagreed, and nothing more is read until the next tick.
    awaits_tick: bool,
    ticks_in_doubt: u32,
}

impl Gc {
    pub fn new(head: Option<Place>) -> Self {
        Self { head, logged_head: head, ..Self::default() }
    }

    pub fn is_reading(&self) -> bool {
        self.scanner.is_busy() || self.awaits_tick
    }

    /// A tick has passed, and with it perhaps a spell of wrong reads.
    pub fn read_again(&mut self) {
        self.awaits_tick = false;
    }

    pub fn is_moving(&self) -> bool {
        self.scanner.at.is_some() || !self.moves.is_empty()
    }

    /// The extents that the moves in flight come from.
    pub fn sources(&self) -> Vec<ExtentId> {
        self.moves.iter().map(|moved| moved.chunks[0].0.place.extent).collect()
    }

    /// For each piece that is being moved to, the chunk by which that refers to it.
    pub fn unrecorded_pieces(&self) -> impl Iterator<Item = &Chunk> {
        self.moves.iter().filter(|moved| moved.end.is_none()).map(|moved| &moved.chunks[0].1)
    }

    pub fn output_extents(&self) -> impl Iterator<Item = ExtentId> {
        let places = self.moves.iter().filter_map(|moved| moved.end).chain(self.head);
        places.chain(self.logged_head).map(|place| place.extent)
    }
}

impl Store {
    /// Returns whether it got anywhere.
    pub(super) fn advance_gc(&mut self) -> bool {
        self.gc_loan = self.gc_loan.filter(|_| !self.has_room(Need::Record));
        self.adapt_headroom();
        self.medium.scheduler.note_wait_for_room(self.is_out_of_room());
        let mut progressed = false;
        while self.apply_move() {
            progressed = true;
        }
        while !self.gc.scanner.is_reading() && self.step_gc() {
            progressed = true;
        }
        // While the scan goes on, its writes can wait for somebody else's flush.
        if let Some(last) = self.gc.moves.back().filter(|_| !self.gc.scanner.is_reading()) {
            self.medium.scheduler.want(last.written);
        }
        progressed
    }

    /// Schedules the reset of every extent and piece that has become empty.
    pub(super) fn reset_empty_extents(&mut self) {
        let mind_holds = self.medium.scheduler.keeps(Edge::HoldBeforeReset);
        while let Some(extent) = self.medium.extents.poll_empty(mind_holds) {
            if self.medium.extents[extent].role == Role::Split {
                self.close_split(extent);
            }
            self.gc.scanner.forget(extent);
            self.scrub.scanner.forget(extent);
            self.victims.forget(extent);
            let released = match self.medium.scheduler.keeps(Edge::ConfirmBeforeReset) {
                true => self.log.confirmed(&mut self.medium),
                false => self.log.dependency(),
            };
            let covered = match self.medium.extents.is_flash(extent) {
                true => Dependency::NONE,
                false => self.covered(Edge::CoverBeforeReset),
            };
            let (extents, scheduler) = (&mut self.medium.extents, &mut self.medium.scheduler);
            let released = scheduler.edge(Edge::IndexBeforeReset, released);
            let passed =
                scheduler.edge(Edge::CheckpointBeforeReset, extents[extent].replayed_until);
            extents.begin_reset(extent);
            scheduler.reset(extent, &[released, passed, covered]);
        }
        self.reset_dead_pieces();
        // Otherwise resets ride on whatever batch comes next.
        let extents = &self.medium.extents;
        if self.confirm_due
            || (extents.resetting > 0 && extents.free_count() < self.watermarks().low)
            || self.hurries_flash_resets()
        {
            self.confirm_due &= !self.log.confirm(&mut self.medium);
        }
    }

    /// Takes one step, and returns whether there was one to take.
    fn step_gc(&mut self) -> bool {
        if self.put_off_flash() {
            true
        } else if let Some(doubtful) = self.gc.scanner.stretch.iter().find(|it| it.is_doubtful()) {
            self.put_off_stretch(doubtful.chunk, doubtful.blame());
            true
        } else if !self.gc.scanner.stretch.is_empty() {
            self.gc.ticks_in_doubt = 0;
            self.copy_object_apart() || self.copy_live_chunks()
        } else if self.gc.awaits_tick || self.has_enough_moves() || self.should_gc_pause() {
            false
        } else if self.gc.scanner.at.is_some() {
            self.continue_scan(Purpose::Gc);
            true
        } else {
            self.choose_any_victim()
        }
    }

    /// A busy hard disk puts off the writes of moves for seconds. If they filled the window, every
    /// put would wait as long.
    fn has_enough_moves(&self) -> bool {
        let (moves, scheduler) = (&self.gc.moves, &self.medium.scheduler);
        let unwritten = moves.iter().filter(|moved| !scheduler.is_durable(moved.written));
        let bytes: u64 = unwritten.map(|moved| u64::from(moved.bytes)).sum();
        // With the log on flash they are outside the window, and may be as much as all of it.
        let bytes = if scheduler.has_flash() { bytes / 2 } else { bytes };
        let pieces = self.gc.unrecorded_pieces().count();
        moves.len() - pieces >= MOVES_IN_FLIGHT
            || pieces >= PIECES_IN_FLIGHT
            || (self.seeks() && scheduler.is_worth_a_flush(bytes))
    }

    /// Leaves the stretch where it is, until the fault has passed or a repair has replaced the
    /// `doubtful` chunk. Only the fault of a sector lets other victims go first, and only while there
    /// is room to empty one: victims that are left half moved use up free extents, and free none.
    fn put_off_stretch(&mut self, doubtful: Chunk, blame: Blame) {
        let start = std::mem::take(&mut self.gc.scanner.stretch)[0].chunk.place;
        if blame == Blame::Sector && self.soon_free_extents() > self.reserve_for(Need::GcOutput) {
            (self.gc.scanner.at, self.gc.ticks_in_doubt) = (None, 0);
            self.victims.set_aside(start.extent);
            self.medium.extents.unpin(start.extent);
        } else {
            (self.gc.scanner.at, self.gc.awaits_tick) = (Some(start), true);
            self.gc.ticks_in_doubt += 1;
        }
        let is_on_flash = self.medium.extents.is_flash(start.extent);
        if self.gc.ticks_in_doubt > MOST_TICKS_IN_DOUBT {
            let error = IoError("its reads keep giving wrong bytes".into());
            self.fail(if is_on_flash { error.of_flash() } else { error });
        } else if blame != Blame::Drive {
            self.report_scanned(Purpose::Gc, std::iter::once(doubtful));
        } else if is_on_flash && self.gc.ticks_in_doubt % TICKS_TO_CHECKPOINT == 1 {
            // The control reads are of the label. If that has rotted too, only this renews it.
            self.checkpoints.request();
        }
    }

    /// Writes as much of the stretch that was read as fits in the GC output extent, or takes a
    /// new one. Returns whether there was room for either.
    fn copy_live_chunks(&mut self) -> bool {
        let geometry = self.medium.geometry;
        let start = self.gc.head;
        let (room_bytes, mut bytes) = (start.map_or(0, |at| geometry.extent_bytes - at.offset), 0);
        let fitting = self.gc.scanner.stretch.extract_if(.., |scanned| {
            let with = bytes + scanned.chunk.footprint(&geometry);
            (with <= room_bytes).then(|| bytes = with).is_some()
        });
        let fitting: Vec<_> = fitting.collect();
        let Some(start) = start.filter(|_| !fitting.is_empty()) else {
            let room = self.may_take_output_extent();
            let extent = room.then(|| self.medium.extents.allocate(Role::GcOutput)).flatten();
            self.gc.head = extent.map(Place::start_of).or(start);
            return extent.is_some();
        };

        self.write_copies(fitting, start, Target::Head);
        true
    }

    /// Writes one object of the stretch to a piece of its own, which dies with it. Returns
    /// whether there was such an object, and room.
    fn copy_object_apart(&mut self) -> bool {
        let geometry = self.medium.geometry;
        if !self.moves_to_pieces() {
            return false;
        }
        let chunks = Vec::from_iter(self.gc.scanner.stretch.iter().map(|it| it.chunk));
        let Some(object) = self.first_object_for_a_piece(&chunks) else { return false };
        let (mut sizes, mut bytes) = (Vec::new(), 0);
        for chunk in &chunks[object.clone()] {
            if bytes < self.config.bodies.piece_bytes {
                sizes.push(geometry.round_up(chunk.footprint(&geometry)));
                bytes += sizes[sizes.len() - 1];
            }
        }
        let Some((start, fitting)) = self.allocate_piece(&sizes, true) else { return false };
        let copies = self.gc.scanner.stretch.drain(object.start..object.start + fitting).collect();
        let written = self.write_copies(copies, start, Target::Piece);
        let extents = &mut self.medium.extents;
        extents.pieces.note_written(start, written);
        extents.refer(start);
        extents.pin(start.extent);
        true
    }

    fn write_copies(&mut self, copies: Vec<Scanned>, start: Place, target: Target) -> Dependency {
        let geometry = self.medium.geometry;
        let footprint = |it: &Scanned| it.chunk.footprint(&geometry);
        let stored_bytes = |it: &Scanned| match target {
            Target::Head => footprint(it),
            Target::Piece => geometry.round_up(footprint(it)),
        };
        let bytes: u32 = copies.iter().map(footprint).sum();
        let padded = geometry.round_up(copies.iter().map(stored_bytes).sum());
        let mut buffer = Buffer::for_writing(padded as usize);
        let mut chunks = Vec::with_capacity(copies.len());
        for scanned in copies {
            let (chunk, intact, offset) = (scanned.chunk, scanned.is_intact(), buffer.len());
            chunks.push((chunk, Chunk { place: start.plus(offset as u32), ..chunk }, intact));
            // Even a damaged chunk moves as it is: its other blocks may be the last copy.
            buffer.extend_from_slice(scanned.copy());
            buffer.resize(offset + stored_bytes(&scanned) as usize);
        }
        buffer.resize(padded as usize);
        let priority = self.background_priority();
        let own =
            self.medium.write(start, buffer.freeze(), priority, Activity::Gc, Dependency::NONE);
        let earlier = self.gc.moves.back().map_or(Dependency::NONE, |moved| moved.written);
        let written = self.medium.scheduler.and(earlier, own);
        if self.medium.extents.is_flash(chunks[0].0.place.extent) {
            self.flash.moved_bytes += u64::from(bytes);
        } else {
            self.note_gc(chunks.len());
            self.stats.moved_bytes += u64::from(bytes);
        }
        let end = (target == Target::Head).then(|| start.plus(padded));
        self.stats.moved_pieces += u64::from(end.is_none());
        self.gc.moves.push_back(Move { chunks, done: 0, end, bytes: padded, written });
        self.gc.head = end.or(self.gc.head);
        written
    }

    /// The moves in flight can fill several extents, and free none until they are recorded. So
    /// further copies wait rather than take the room that those records need.
    fn may_take_output_extent(&self) -> bool {
        let is_short = self.medium.extents.free_count() <= self.reserve_for(Need::Record);
        let awaits_records = is_short && !self.gc.moves.is_empty();
        self.has_room(Need::GcOutput) && !awaits_records
    }

    /// Points the owners of the oldest move's chunks at their copies, if those are durable. The
    /// owners are whoever points at the old place *now*, so a move never undoes a later write.
    /// Returns whether the move is over.
    fn apply_move(&mut self) -> bool {
        let scheduler = &self.medium.scheduler;
        let landed = |moved: &Move| {
            scheduler.is_durable(scheduler.edge(Edge::MoveBeforeIndex, moved.written))
        };
        if !self.gc.moves.front().is_some_and(landed) || !self.has_room(Need::Move) {
            return false;
        }
        let Some(mut moved) = self.gc.moves.pop_front() else { return false };
        if let Some(end) = moved.end.filter(|end| self.gc.logged_head != Some(*end)) {
            self.log.append_record(&mut self.medium, &Record::GcHead(end));
            let before = self.gc.logged_head.replace(end);
            if let Some(before) = before.filter(|before| before.extent != end.extent) {
                self.medium.extents.close(before.extent, Dependency::NONE);
            }
        }
        for (chunk, copy, _) in &moved.chunks {
            self.medium.extents.sharing.begin_move(chunk, *copy);
        }
        if self.medium.extents.held_bytes > 0 {
            self.holds.relocate(|chunk| moved.moved(chunk), &mut self.medium);
        }
        while let Some(&(chunk, ..)) = moved.chunks.get(moved.done) {
            let owner =
                self.gc.scanner.reverse_index.as_ref().and_then(|s| s.owners_of(chunk).next());
            match owner.map(|(key, entry)| (key.clone(), entry.clone())) {
                None => moved.done += 1,
                Some((key, entry)) if self.has_room(Need::Move) => {
                    self.repoint(key, &entry, &moved)
                }
                Some(_) => {
                    self.gc.moves.push_front(moved);
                    return false;
                }
            }
        }
        for (_, copy, _) in &moved.chunks {
            self.medium.extents.sharing.forget_unless_shared(copy);
        }
        if moved.end.is_none() {
            let start = moved.chunks[0].1.place;
            self.medium.extents.release(start);
            self.medium.extents.unpin(start.extent);
        }
        true
    }

    fn repoint(&mut self, key: Key, old: &Entry, moved: &Move) {
        let (mut new, mut intact) = (old.clone(), true);
        for chunk in new.object.iter_mut().flat_map(|object| &mut object.chunks) {
            if let Some((copy, copy_intact)) = moved.moved(chunk) {
                (*chunk, intact) = (copy, intact && copy_intact);
            }
        }
        if !intact {
            new = new.into_damaged();
            self.outputs.push_back(Output::Event(Event::Damaged {
                key: key.clone(),
                version: old.version,
            }));
        }
        self.update(&key, Some(old), Some(&new));
    }
}
