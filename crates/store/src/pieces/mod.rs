//! The table of small extents: which of them hold a piece of a body, and which are holes.
//!
//! A *split* extent is cut into small extents, each written once and reset whole. A *piece* is a
//! row of them that one upload took together, and a *hole* is a row that may be written. Nothing of
//! this table is stored: it follows from the pointers in the index.

mod recount;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub use self::recount::Recount;
use crate::Geometry;
use crate::chunk::Chunk;
use crate::place::{ExtentId, Place};
use crate::scheduler::Dependency;

struct Piece {
    bytes: u32,
    /// Pointers and holds, to any of its chunks. `None` once its reset has begun.
    references: Option<u32>,
    written: Dependency,
}

#[derive(Default)]
pub struct Pieces {
    pieces: BTreeMap<Place, Piece>,
    holes: BTreeMap<Place, u32>,
    holes_by_size: BTreeSet<(u32, Place)>,
    /// Pieces that may have died.
    suspects: Vec<Place>,
    pub hole_bytes: u64,
}

/// The small extents that `chunk` lies in.
pub fn row_of(chunk: &Chunk, small_bytes: u32, geometry: &Geometry) -> Range<Place> {
    let end = chunk.end(geometry).offset.next_multiple_of(small_bytes).min(geometry.extent_bytes);
    let at = |offset| Place { offset, ..chunk.place };
    at(chunk.place.offset - chunk.place.offset % small_bytes)..at(end)
}

fn all_of(extent: ExtentId) -> Range<Place> {
    Place::start_of(extent)..Place::start_of(ExtentId(extent.0 + 1))
}

impl Pieces {
    pub fn largest_hole_bytes(&self) -> u32 {
        self.holes_by_size.last().map_or(0, |hole| hole.0)
    }

    /// Makes a piece of `bytes`, in whole small extents, at the start of the hole that fits best.
    pub fn allocate(&mut self, bytes: u32, small_bytes: u32) -> Option<Place> {
        let least = (bytes, Place::start_of(ExtentId(0)));
        let &(hole_bytes, place) = self.holes_by_size.range(least..).next()?;
        // An extent need not be a whole number of small ones.
        let bytes = bytes.next_multiple_of(small_bytes).min(hole_bytes);
        self.take_hole(place);
        self.add_hole(place.plus(bytes), hole_bytes - bytes);
        self.insert(place, bytes, 0);
        Some(place)
    }

    pub fn note_written(&mut self, start: Place, written: Dependency) {
        self.pieces.entry(start).and_modify(|piece| piece.written = written);
    }

    /// Counts a pointer to, or a hold on, the chunk at `place`, if that is in a piece.
    pub fn refer(&mut self, place: Place) {
        if let Some((_, references)) = self.references_at(place) {
            *references += 1;
        }
    }

    pub fn release(&mut self, place: Place) {
        if let Some((start, references)) = self.references_at(place) {
            // Entries come from the disk, so one that was not counted must not stop the process.
            *references = references.saturating_sub(1);
            if *references == 0 {
                self.suspects.push(start);
            }
        }
    }

    /// Counts a reference into `row`, where no piece may be known yet. Chunks that share a small
    /// extent are of one piece.
    pub fn discover(&mut self, Range { mut start, mut end }: Range<Place>) {
        let mut references = 1;
        while let Some((&other, piece)) = self.pieces.range(..end).next_back()
            && other.plus(piece.bytes) > start
        {
            (start, end) = (start.min(other), end.max(other.plus(piece.bytes)));
            references += piece.references.unwrap_or(0);
            self.pieces.remove(&other);
        }
        self.insert(start, end.offset - start.offset, references);
    }

    /// Takes over the pieces that were `found` in `extent`. What lies between them was needed until
    /// an unknown time, so it becomes dead pieces, which are reset like any others.
    pub fn adopt(&mut self, found: &mut Self, extent: ExtentId, extent_bytes: u32) {
        let end = Place { extent, offset: extent_bytes };
        let mut at = Place::start_of(extent);
        for (start, piece) in found.pieces.extract_if(all_of(extent), |_, _| true) {
            self.insert(at, start.offset - at.offset, 0);
            self.insert(start, piece.bytes, piece.references.unwrap_or(0));
            at = start.plus(piece.bytes);
        }
        self.insert(at, end.offset - at.offset, 0);
    }

    /// Begins the reset of a piece that nothing refers to, if there is one. Gives its writes.
    pub fn poll_dead(&mut self) -> Option<(Place, Dependency)> {
        while let Some(start) = self.suspects.pop() {
            if let Some(piece) = self.pieces.get_mut(&start).filter(|it| it.references == Some(0)) {
                piece.references = None;
                return Some((start, piece.written));
            }
        }
        None
    }

    /// Makes a dead piece a hole, joined with those beside it.
    pub fn end_reset(&mut self, mut start: Place) {
        let mut bytes = self.pieces.remove(&start).expect("a piece outlives its reset").bytes;
        bytes += self.take_hole(start.plus(bytes));
        if let Some((&before, &before_bytes)) = self.holes.range(..start).next_back()
            && before.plus(before_bytes) == start
        {
            (start, bytes) = (before, bytes + self.take_hole(before));
        }
        self.add_hole(start, bytes);
    }

    /// Drops all that is known of `extent`. Gives the writes of its pieces.
    pub fn forget(&mut self, extent: ExtentId) -> Vec<Dependency> {
        for start in Vec::from_iter(self.holes.range(all_of(extent)).map(|hole| *hole.0)) {
            self.take_hole(start);
        }
        self.pieces.extract_if(all_of(extent), |_, _| true).map(|it| it.1.written).collect()
    }

    pub fn add_hole(&mut self, start: Place, bytes: u32) {
        if bytes > 0 {
            self.holes.insert(start, bytes);
            self.holes_by_size.insert((bytes, start));
            self.hole_bytes += u64::from(bytes);
        }
    }

    fn insert(&mut self, start: Place, bytes: u32, references: u32) {
        if bytes > 0 {
            let piece = Piece { bytes, references: Some(references), written: Dependency::NONE };
            self.pieces.insert(start, piece);
            self.suspects.extend((references == 0).then_some(start));
        }
    }

    fn references_at(&mut self, place: Place) -> Option<(Place, &mut u32)> {
        let (&start, piece) = self.pieces.range_mut(..=place).next_back()?;
        Some((start, piece.references.as_mut().filter(|_| place < start.plus(piece.bytes))?))
    }

    fn take_hole(&mut self, start: Place) -> u32 {
        let bytes = self.holes.remove(&start).unwrap_or(0);
        self.holes_by_size.remove(&(bytes, start));
        self.hole_bytes -= u64::from(bytes);
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXTENT: ExtentId = ExtentId(3);

    fn at(offset: u32) -> Place {
        Place { extent: EXTENT, offset }
    }

    fn reset_dead(table: &mut Pieces) {
        while let Some((start, _)) = table.poll_dead() {
            table.end_reset(start);
        }
    }

    #[test]
    fn a_piece_takes_the_hole_that_fits_best_and_holes_join_again() {
        let mut table = Pieces::default();
        table.add_hole(at(0), 95);
        let starts = [25, 10, 11, 10].map(|bytes| table.allocate(bytes, 10).unwrap());
        assert_eq!(starts, [0, 30, 40, 60].map(at));
        [30, 60].into_iter().for_each(|offset| table.refer(at(offset)));
        reset_dead(&mut table);
        let starts = [20, 21, 31].map(|bytes| table.allocate(bytes, 10));
        assert_eq!(starts, [Some(at(40)), Some(at(70)), None]);
        [30, 60].into_iter().for_each(|offset| table.release(at(offset)));
        reset_dead(&mut table);
        assert_eq!((table.largest_hole_bytes(), table.hole_bytes), (95, 95));
    }

    #[test]
    fn discovered_rows_that_overlap_are_one_piece_and_the_audit_sees_a_wrong_count() {
        let (mut table, mut found) = (Pieces::default(), Pieces::default());
        let geometry = Geometry::tiny(32);
        let chunks = [(100, 180), (400, 150), (290, 110), (600, 50)]
            .map(|(offset, body_bytes)| Chunk::new(at(offset), body_bytes - 8, None, 0));
        chunks.iter().for_each(|chunk| found.discover(row_of(chunk, 100, &geometry)));
        table.adopt(&mut found, EXTENT, 1000);
        assert_eq!(table.hole_bytes, 0, "no hole is used before its reset");
        reset_dead(&mut table);
        assert_eq!((table.pieces.len(), table.hole_bytes), (3, 400));

        let mut recount = Recount::new([EXTENT].into(), 100);
        recount.count(&chunks, 1, &geometry);
        assert_eq!(table.audit(EXTENT, 1000, &recount), None);
        assert!(table.audit(EXTENT, 1100, &recount).is_some());
        table.release(at(290));
        assert!(table.audit(EXTENT, 1000, &recount).is_some());
    }
}
