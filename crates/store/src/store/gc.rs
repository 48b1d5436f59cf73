//! Garbage collection: moving what is live out of an extent, so that it can be reset.
//!
//! ```text
//! read ─> write to a GC output extent ─> durable ─> index updates ─> confirmed ─> reset
//! ```
//!
//! Survivors are kept apart from new data, as what has lived this long is likely to live longer.
//! An extent is reset when its count of needed bytes reaches zero, and for no other reason: if a
//! scan ever missed a chunk, the result would be an extent that stays, not one that goes.

use std::collections::{BTreeSet, VecDeque};

use cairn_disk::{Activity, Buffer};

use super::cushion::Cushion;
use super::extent_scan::{ExtentScanner, Purpose, Scanned};
use super::space::{Loan, Need};
use super::{Medium, Output, Store};
use crate::chunk::Chunk;
use crate::entry::Entry;
use crate::extent::{Extent, Role};
use crate::log::Record;
use crate::place::{ExtentId, Place};
use crate::scheduler::Dependency;
use crate::{Edge, Event, Key, Policy};

/// How many stretches may be written and not yet in the index.
const MOVES_IN_FLIGHT: usize = 8;
/// Tiny objects leave the log mostly padding. It is squeezed out once there is this much, or an
/// eighth of the disk, while their entries are still in the newest runs. Left until the room was
/// needed, each hundred thousand of them would cost a pass over the whole index.
const PADDING_BYTES: u64 = 256 << 20;
/// Done all at once, that would hold the store for most of a second. So it moves about so many
/// chunks each second, and so many more for each that is put.
const SQUEEZED_AT_ONCE: usize = 1024;
const SQUEEZED_PER_PUT: usize = 2;
/// The cushion on flash is at most this share of the room that is not in use.
const CUSHION_SHARE: u64 = 8;

/// Chunks that were copied together, and whose owners do not know yet.
struct Move {
    /// From where, to where, and whether it was intact. In the order of the first.
    chunks: Vec<(Chunk, Chunk, bool)>,
    /// How many of them no entry points at any more.
    done: usize,
    /// Where the next copies go.
    end: Place,
    written: Dependency,
}

impl Move {
    fn source(&self) -> ExtentId {
        self.chunks[0].0.place.extent
    }

    fn moved(&self, chunk: &Chunk) -> Option<(Chunk, bool)> {
        let nth = self.chunks.binary_search_by_key(chunk, |moved| moved.0).ok()?;
        Some((self.chunks[nth].1, self.chunks[nth].2))
    }
}

#[derive(Default)]
pub struct Gc {
    pub scanner: ExtentScanner,
    /// How many more extents to take from this reverse index before making a fresh choice.
    victims_left: usize,
    moves: VecDeque<Move>,
    /// Where the next copies go.
    gc_head: Option<Place>,
    /// The same, as far as the log knows.
    pub logged_gc_head: Option<Place>,
    /// No chunk has been put since the last tick.
    quiet: bool,
    /// Nor in the tick before, so the disk has time to build up headroom.
    idle: bool,
    /// One extent is to be reclaimed, needed or not.
    forced: bool,
    /// The reverse index is of padded extents, which are all worth emptying.
    squeezing: bool,
    /// The chunks that it has moved in this second, beyond those that puts have paid for.
    squeezed: usize,
    /// It may use the room that is kept for a compaction, until clients can write again.
    pub borrows: Option<Loan>,
    /// Nothing was worth reclaiming, after this many checkpoints and released bytes, and whether
    /// only padded extents were looked at.
    barren_at: Option<(u64, u64, bool)>,
    /// Extents that the disk counts as live although nothing points into them. No scan can help.
    miscounted: BTreeSet<ExtentId>,
    /// Extents whose moves would take more than they free until the index is compacted.
    dear: BTreeSet<ExtentId>,
    cushion: Cushion,
    /// The extents' clock when there was last no shortage.
    pub ample_at: u64,
}

impl Gc {
    pub fn new(gc_head: Option<Place>) -> Self {
        Self { gc_head, logged_gc_head: gc_head, ..Self::default() }
    }

    pub fn tick(&mut self) {
        self.idle = std::mem::replace(&mut self.quiet, true);
        self.squeezed = 0;
    }

    pub fn disturb(&mut self) {
        (self.quiet, self.idle) = (false, false);
        self.squeezed = self.squeezed.saturating_sub(SQUEEZED_PER_PUT);
    }

    /// Gives the extents that were passed over another chance.
    pub fn reconsider(&mut self) {
        self.dear.clear();
        self.barren_at = None;
    }

    pub fn is_reading(&self) -> bool {
        self.scanner.is_busy()
    }

    pub fn is_moving(&self) -> bool {
        self.scanner.at.is_some() || !self.moves.is_empty()
    }

    pub fn output_extents(&self) -> impl Iterator<Item = ExtentId> {
        let places = self.moves.iter().map(|moved| moved.end).chain(self.gc_head);
        places.chain(self.logged_gc_head).map(|place| place.extent)
    }
}

impl Store {
    /// Reclaims one extent, if any has garbage enough.
    pub fn reclaim(&mut self) {
        self.gc.forced = true;
        self.advance();
    }

    /// Returns whether it got anywhere.
    pub(super) fn advance_gc(&mut self) -> bool {
        self.gc.borrows = self.gc.borrows.filter(|_| !self.has_room(Need::Record));
        self.adapt_cushion();
        if self.shortage() == 0.0 {
            self.gc.ample_at = self.medium.extents.clock;
        }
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

    fn adapt_cushion(&mut self) {
        let geometry = self.medium.geometry;
        let most_bytes = geometry.disk_bytes.saturating_sub(self.used_bytes()) / CUSHION_SHARE;
        let waiting = self.is_short_of_room();
        let cushion = &mut self.gc.cushion;
        cushion.observe(waiting, self.medium.scheduler.now());
        cushion.adapt(self.medium.extents.clock, geometry.extent_bytes.into(), most_bytes);
    }

    /// Schedules the reset of every extent that has become empty.
    pub(super) fn reset_empty_extents(&mut self) {
        let mind_holds = self.medium.scheduler.keeps(Edge::HoldBeforeReset);
        while let Some(extent) = self.medium.extents.poll_empty(mind_holds) {
            self.gc.scanner.forget(extent);
            self.scrub.scanner.forget(extent);
            self.gc.dear.remove(&extent);
            let released = match self.medium.scheduler.keeps(Edge::ConfirmBeforeReset) {
                true => self.log.confirmed(&mut self.medium),
                false => self.log.dependency(),
            };
            let (extents, scheduler) = (&mut self.medium.extents, &mut self.medium.scheduler);
            let released = scheduler.edge(Edge::IndexBeforeReset, released);
            let passed =
                scheduler.edge(Edge::CheckpointBeforeReset, extents[extent].replayed_until);
            extents.begin_reset(extent);
            scheduler.reset(extent, &[released, passed]);
        }
        // Otherwise resets ride on whatever batch comes next.
        let extents = &self.medium.extents;
        if self.confirm_due || (extents.resetting > 0 && extents.free_count() < self.low_water()) {
            self.confirm_due &= !self.log.confirm(&mut self.medium);
        }
    }

    /// Takes one step, and returns whether there was one to take.
    fn step_gc(&mut self) -> bool {
        let Gc { scanner, moves, .. } = &self.gc;
        if !scanner.stretch.is_empty() {
            return self.copy_live_chunks();
        } else if moves.len() >= MOVES_IN_FLIGHT || self.has_squeezed_enough() {
            return false;
        } else if scanner.at.is_some() {
            self.continue_scan(Purpose::Gc);
            return true;
        } else if !self.wants_victim() {
            return false;
        }
        let indexing = scanner.is_indexing();
        match self.rank(scanner.unscanned.iter().copied()).first() {
            Some(&victim) if self.owes_compaction_room() && !self.pays_for_its_moves(victim) => {
                self.gc.dear.insert(victim)
            }
            Some(&victim) if self.gc.victims_left > 0 || indexing => {
                self.gc.victims_left = self.gc.victims_left.saturating_sub(1);
                self.gc.forced = false;
                self.stats.reclaimed_extents += 1;
                let reverse_index = self.gc.scanner.reverse_index.iter();
                let chunk =
                    reverse_index.flat_map(|it| it.chunks_from(Place::start_of(victim))).next();
                if chunk.is_none() && self.medium.extents[victim].usage.live_bytes > 0 {
                    self.gc.miscounted.insert(victim);
                }
                self.begin_scan(Purpose::Gc, victim);
                true
            }
            _ => !indexing && self.index_victims(),
        }
    }

    fn wants_victim(&self) -> bool {
        let Gc { squeezing, victims_left, .. } = self.gc;
        self.wants_room() || (squeezing && victims_left > 0) || self.has_much_padding()
    }

    fn has_squeezed_enough(&self) -> bool {
        self.gc.squeezed >= SQUEEZED_AT_ONCE && !self.gc.idle && !self.wants_room()
    }

    fn has_much_padding(&self) -> bool {
        let Medium { extents, geometry, .. } = &self.medium;
        let padded_bytes = extents.padded.len() as u64 * u64::from(geometry.extent_bytes);
        let enough_bytes = PADDING_BYTES.min(geometry.disk_bytes / 8);
        // Moves take room in the log and the index first, so a disk with little reclaims by need.
        padded_bytes >= enough_bytes && extents.free_count() >= self.low_water() * 5 / 4 + 8
    }

    fn wants_room(&self) -> bool {
        let (extents, geometry) = (&self.medium.extents, &self.medium.geometry);
        let extent_bytes = u64::from(geometry.extent_bytes);
        let needed = (self.used_bytes() / extent_bytes).min(geometry.extents().into()) as u32;
        let (spare, mut target) =
            (geometry.extents() - needed, self.low_water() + self.unsaved_for_compactions());
        if self.medium.scheduler.seeks() {
            target = target.max(self.peak_reserve(spare));
        } else {
            target += (self.gc.cushion.bytes / extent_bytes) as u32;
        }
        if self.gc.idle {
            target = target.max((spare / 3).min(self.low_water() + geometry.extents() / 8));
        }
        self.gc.forced || extents.free_count() + extents.resetting < target
    }

    /// With so little room, only the extent that is quickest to empty will do.
    fn is_desperate(&self) -> bool {
        let extents = &self.medium.extents;
        extents.free_count() + extents.resetting < self.reserve_for(Need::Record)
    }

    fn index_victims(&mut self) -> bool {
        let (extents, squeezing) = (&self.medium.extents, !self.wants_room());
        let state = (self.stats.checkpoints, extents.released_bytes, squeezing);
        let mut victims = if self.gc.barren_at == Some(state) {
            Vec::new()
        } else if !squeezing {
            self.rank(extents.iter().map(|e| e.0))
        } else if self.has_much_padding() {
            self.rank(extents.padded.iter().copied())
        } else {
            Vec::new()
        };
        let being_left: Vec<_> = self.gc.moves.iter().map(Move::source).collect();
        victims.retain(|victim| !being_left.contains(victim));
        self.gc.squeezing = squeezing && !victims.is_empty();
        if victims.is_empty() {
            // The moves in flight need the reverse index that they came from.
            if being_left.is_empty() {
                self.gc.scanner = ExtentScanner::default();
            }
            (self.gc.barren_at, self.gc.forced) = (Some(state), false);
            return false;
        }
        // By the time the better half is done, others may have overtaken the rest. That is scanned
        // while the next reverse index is made, so that writers never wait for a pass over the
        // index.
        let taken = self.begin_indexing(Purpose::Gc, victims, &being_left).len();
        self.gc.victims_left = if squeezing { taken } else { taken.div_ceil(2) };
        true
    }

    /// Those of `extents` whose emptying would gain room, best first.
    fn rank(&self, extents: impl Iterator<Item = ExtentId>) -> Vec<ExtentId> {
        let (table, geometry) = (&self.medium.extents, &self.medium.geometry);
        let is_short = self.is_desperate() || self.is_in_a_peak();
        let policy = if is_short { Policy::Greedy } else { self.config.policy };
        let score = |extent: &Extent| {
            let live = extent.needed_bytes() as f64 / f64::from(geometry.extent_bytes);
            let age = (table.clock - extent.usage.born + 1) as f64;
            match policy {
                Policy::Greedy => 1.0 - live,
                Policy::CostBenefit => (1.0 - live) * age.sqrt() / (1.0 + live),
            }
        };
        let gains =
            |extent: &Extent| (1..geometry.packed_bytes().into()).contains(&extent.needed_bytes());
        let closed = extents.filter(|&id| table[id].role == Role::Closed && gains(&table[id]));
        let closed = closed.filter(|id| !self.gc.miscounted.contains(id));
        let choosy = self.owes_compaction_room();
        let closed = closed.filter(|id| !(choosy && self.gc.dear.contains(id)));
        let mut ranked: Vec<_> = closed.map(|id| (score(&table[id]), id)).collect();
        ranked.sort_unstable_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1)));
        ranked.into_iter().map(|(_, id)| id).collect()
    }

    /// Writes as much of the stretch that was read as fits in the GC output extent, or takes a
    /// new one. Returns whether there was room for either.
    fn copy_live_chunks(&mut self) -> bool {
        let geometry = self.medium.geometry;
        let start = self.gc.gc_head;
        let (room_bytes, mut bytes) = (start.map_or(0, |at| geometry.extent_bytes - at.offset), 0);
        let fitting = self.gc.scanner.stretch.extract_if(.., |scanned| {
            let with = bytes + scanned.chunk.footprint(&geometry);
            (with <= room_bytes).then(|| bytes = with).is_some()
        });
        let fitting: Vec<_> = fitting.collect();
        let Some(start) = start.filter(|_| !fitting.is_empty()) else {
            let room = self.has_room(Need::GcOutput);
            let extent = room.then(|| self.medium.extents.allocate(Role::GcOutput)).flatten();
            self.gc.gc_head = extent.map(Place::start_of).or(start);
            return extent.is_some();
        };

        let padded = geometry.round_up(bytes);
        let mut buffer = Buffer::for_writing(padded as usize);
        let mut chunks = Vec::with_capacity(fitting.len());
        for Scanned { chunk, bytes, intact, .. } in fitting {
            let offset = buffer.len();
            chunks.push((chunk, Chunk { place: start.plus(offset as u32), ..chunk }, intact));
            // Even a damaged chunk moves as it is: its other blocks may be the last copy.
            buffer.extend_from_slice(&bytes.unwrap_or_default());
            buffer.resize(offset + chunk.footprint(&geometry) as usize);
        }
        buffer.resize(padded as usize);
        let written = self.medium.write(
            start,
            buffer.freeze(),
            self.background_priority(),
            Activity::Gc,
            Dependency::NONE,
        );
        let earlier = self.gc.moves.back().map_or(Dependency::NONE, |moved| moved.written);
        let written = self.medium.scheduler.and(earlier, written);
        self.gc.squeezed += if self.gc.squeezing { chunks.len() } else { 0 };
        self.gc.moves.push_back(Move { chunks, done: 0, end: start.plus(padded), written });
        self.gc.gc_head = Some(start.plus(padded));
        self.stats.moved_bytes += u64::from(bytes);
        true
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
        if self.gc.logged_gc_head != Some(moved.end) {
            self.log.append_record(&mut self.medium, &Record::GcHead(moved.end));
            let before = self.gc.logged_gc_head.replace(moved.end);
            if let Some(before) = before.filter(|before| before.extent != moved.end.extent) {
                self.medium.extents.close(before.extent, Dependency::NONE);
            }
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

#[cfg(test)]
mod tests;
