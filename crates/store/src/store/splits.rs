//! The life of a split extent: it is split for a piece, its pieces are reset one by one, and at last
//! it is closed.
//!
//! Holes and rounding are garbage like any other. A split extent can be closed at any time, and is
//! then an ordinary victim. So the disk can always be packed as tightly as admission has promised,
//! and no write ever waits for a hole.

use std::collections::VecDeque;

use cairn_disk::IoId;

use super::Store;
use crate::Edge;
use crate::log::Record;
use crate::place::{ExtentId, Place};
use crate::scheduler::Dependency;
use crate::tuning::{CLOSING_SHARE, CUTTING_SHARE};

/// A dead piece, and what its reset waits for.
pub struct PieceReset {
    start: Place,
    after: Dependency,
    /// Reads before this one may be of the piece.
    next_io: IoId,
}

/// Oldest first.
pub type PieceResets = VecDeque<PieceReset>;

impl Store {
    /// A piece for chunks of these `sizes`, and how many of them it takes: all, if a hole or a
    /// newly split extent has room. It is cut to fit if there are many holes, or no extent to spare.
    pub(super) fn allocate_piece(&mut self, sizes: &[u32], may_split: bool) -> Option<(Place, usize)> {
        let (extents, extent_bytes) = (&self.medium.extents, self.medium.geometry.extent_bytes);
        let split_bytes = u64::from(extents.split_count) * u64::from(extent_bytes);
        let many_bytes = (split_bytes / CUTTING_SHARE).min(self.spare_bytes() / CLOSING_SHARE / 2);
        let has_many_holes = extents.pieces.hole_bytes > many_bytes;
        let bytes_of = |count: usize| sizes[..count].iter().sum::<u32>();
        let fits = |count: &usize| bytes_of(*count) <= extents.pieces.largest_hole_bytes();
        let mut fitting = (1..=sizes.len()).take_while(fits).count();
        let is_enough = fitting == sizes.len() || (fitting > 0 && has_many_holes);
        if !is_enough && may_split && extents.free_count() > self.unsplit_extents() {
            let extent = self.medium.extents.split(extent_bytes)?;
            self.log.append_record(&mut self.medium, &Record::Split(extent));
            self.victims.reconsider();
            fitting = sizes.len();
        }
        let small_bytes = self.config.bodies.small_extent_bytes;
        let pieces = &mut self.medium.extents.pieces;
        (fitting > 0).then(|| Some((pieces.allocate(bytes_of(fitting), small_bytes)?, fitting)))?
    }

    /// So many free extents are left to the log, to garbage collection and to the index.
    fn unsplit_extents(&self) -> u32 {
        self.watermarks().low + self.compaction_reserve.unsaved(self.compaction_demand())
    }

    /// Whether split extents may be victims. Their holes are otherwise left to later bodies, which
    /// costs nothing, but the log cannot use them.
    pub(super) fn wants_holes_back(&self) -> bool {
        let extents = &self.medium.extents;
        extents.split_count > 0
            && (self.soon_free_extents() < self.unsplit_extents()
                || extents.pieces.hole_bytes > self.spare_bytes() / CLOSING_SHARE)
    }

    /// Makes a split extent an ordinary closed one.
    pub(super) fn close_split(&mut self, extent: ExtentId) {
        self.piece_resets.retain(|reset| reset.start.extent != extent);
        let (extents, scheduler) = (&mut self.medium.extents, &mut self.medium.scheduler);
        let writes = extents.pieces.forget(extent).into_iter();
        let written = writes.fold(Dependency::NONE, |all, write| scheduler.and(all, write));
        extents.close(extent, scheduler.edge(Edge::PieceBeforeReuse, written));
    }

    /// Begins the reset of every piece that has died, and ends those that need wait no longer.
    pub(super) fn reset_dead_pieces(&mut self) {
        while let Some((start, written)) = self.medium.extents.pieces.poll_dead() {
            let confirmed = self.log.confirmed(&mut self.medium);
            let covered = self.covered(Edge::CoverBeforePieceReset);
            let scheduler = &mut self.medium.scheduler;
            let confirmed = scheduler.edge(Edge::ConfirmBeforePieceReset, confirmed);
            let confirmed = scheduler.and(confirmed, covered);
            let after = scheduler.and(confirmed, scheduler.edge(Edge::PieceBeforeReuse, written));
            self.piece_resets.push_back(PieceReset { start, after, next_io: scheduler.next_io() });
        }
        let scheduler = &self.medium.scheduler;
        let is_ripe = |reset: &mut PieceReset| {
            scheduler.is_durable(reset.after)
                && !(scheduler.keeps(Edge::ReadBeforePieceReset)
                    && scheduler.is_reading(reset.start.extent, reset.next_io))
        };
        while let Some(reset) = self.piece_resets.pop_front_if(is_ripe) {
            self.medium.extents.pieces.end_reset(reset.start);
            self.stats.piece_resets += 1;
        }
    }
}
