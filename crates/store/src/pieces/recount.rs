//! Checking the table of small extents against the pointers and holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{Piece, Pieces, all_of, row_of};
use crate::Geometry;
use crate::chunk::Chunk;
use crate::place::{ExtentId, Place};

/// The references into some extents.
pub struct Recount {
    extents: BTreeSet<ExtentId>,
    small_bytes: u32,
    /// By the start and the end of the row of small extents that they need.
    rows: BTreeMap<(Place, Place), i64>,
}

impl Recount {
    pub fn new(extents: BTreeSet<ExtentId>, small_bytes: u32) -> Self {
        Self { extents, small_bytes, rows: BTreeMap::new() }
    }

    /// Adds `change` for each of an object's `chunks`. Those that share a small extent must be of
    /// one piece, and are counted together, which saves memory.
    pub fn count(&mut self, chunks: &[Chunk], change: i64, geometry: &Geometry) {
        let row = |chunk: &Chunk| row_of(chunk, self.small_bytes, geometry);
        let share = |a: &Chunk, b: &Chunk| a.end(geometry) <= b.place && row(b).start < row(a).end;
        for run in chunks.chunk_by(share).filter(|run| self.extents.contains(&run[0].place.extent))
        {
            let key = (row(&run[0]).start, row(&run[run.len() - 1]).end);
            *self.rows.entry(key).or_default() += change * run.len() as i64;
        }
    }

    /// The rows that start in so many `bytes`: where each ends, and its references.
    fn starting_in(&self, start: Place, bytes: u32) -> impl Iterator<Item = (Place, i64)> {
        let rows = self.rows.range((start, start)..(start.plus(bytes), start));
        rows.filter(|row| *row.1 != 0).map(|(row, references)| (row.1, *references))
    }
}

impl Pieces {
    /// Says what is wrong with `extent`, whose pieces and holes should tile its first `split_bytes`.
    pub fn audit(&self, extent: ExtentId, split_bytes: u32, recount: &Recount) -> Option<&str> {
        let Range { start: first, end: beyond } = all_of(extent);
        let pieces = || self.pieces.range(first..beyond);
        let holes = || self.holes.range(first..beyond).map(|(start, bytes)| (*start, *bytes));
        let mut tiles: Vec<_> = pieces().map(|it| (*it.0, it.1.bytes)).chain(holes()).collect();
        tiles.sort_unstable();
        let follow = |at: Place, (start, bytes)| (at == start).then(|| at.plus(bytes));
        let is_counted = |(&start, piece): (&Place, &Piece)| {
            let rows = || recount.starting_in(start, piece.bytes);
            rows().all(|(end, _)| end <= start.plus(piece.bytes))
                && rows().map(|row| row.1).sum::<i64>() == i64::from(piece.references.unwrap_or(0))
        };
        if tiles.into_iter().try_fold(first, follow) != Some(first.plus(split_bytes)) {
            Some("is not tiled by its pieces and holes")
        } else if holes().any(|(start, bytes)| recount.starting_in(start, bytes).count() > 0) {
            Some("has a hole that is pointed into")
        } else if holes().any(|(start, bytes)| !self.holes_by_size.contains(&(bytes, start))) {
            Some("has a hole that cannot be found by its size")
        } else if recount.extents.contains(&extent) && !pieces().all(is_counted) {
            Some("has a piece whose references are miscounted")
        } else {
            let is_left = pieces().any(|(_, piece)| piece.references == Some(0));
            is_left.then_some("has a dead piece that is not being reset")
        }
    }
}
