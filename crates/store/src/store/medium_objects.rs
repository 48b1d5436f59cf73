//! Which objects garbage collection moves to pieces of their own, and not to its output extent.
//!
//! A piece dies with its object, so that is never moved again. It costs a seek, for which no put
//! waits here. So it pays at a smaller size than for a [large body](super::bodies).

use std::ops::Range;

use super::Store;
use crate::chunk::Chunk;
use crate::entry::body_bytes;
use crate::tuning::PIECE_SHARE;

impl Store {
    /// Only a disk with a flash area does. There every such object is moved once in any case.
    pub(super) fn moves_to_pieces(&self) -> bool {
        self.medium.scheduler.has_flash() && self.goes_apart(u64::MAX)
    }

    /// Which of `chunks`, from one extent and in its order, are the first such object.
    pub(super) fn first_object_for_a_piece(&self, chunks: &[Chunk]) -> Option<Range<usize>> {
        let mut start = 0;
        for object in chunks.chunk_by(|a, b| self.is_of_same_object(a, b)) {
            if self.goes_apart(body_bytes(object) * PIECE_SHARE) {
                return Some(start..start + object.len());
            }
            start += object.len();
        }
        None
    }

    /// How many of `chunks` make a stretch. It ends between two objects if it can, or the last would
    /// be cut into two pieces. But short stretches are packed less tightly than a full disk needs.
    pub(super) fn count_to_read_together(&self, chunks: &[Chunk]) -> usize {
        let last = chunks.last().zip(self.gc.scanner.reverse_index.as_ref());
        let next = last.and_then(|(last, owners)| owners.chunks_from(last.place.plus(1)).next());
        let has_room = self.medium.extents.free_count() > self.watermarks().low;
        let Some(next) = next.filter(|_| has_room) else { return chunks.len() };
        let other = chunks.iter().rposition(|chunk| !self.is_of_same_object(chunk, &next));
        other.map_or(chunks.len(), |nth| nth + 1)
    }

    fn is_of_same_object(&self, a: &Chunk, b: &Chunk) -> bool {
        let owners = self.gc.scanner.reverse_index.as_ref();
        let [a, b] = [a, b].map(|chunk| owners?.owners_of(*chunk).next().map(|(key, _)| key));
        a.is_some() && a == b
    }
}
