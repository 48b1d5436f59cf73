//! Piecing a chunk together from reads that may go wrong.
//!
//! A block that has verified in any read is kept. One that never does is called damaged only once
//! the disk keeps giving the same answer for it, since garbage collection then destroys the original.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

use crate::Geometry;
use crate::chunk::{Chunk, Sectors, Slot};

/// So many equal answers in a row show what the medium holds. A failure counts only with a control
/// read that succeeds, so random errors at any rate pass for a bad sector once in 4^12 times at most.
const EQUAL_ANSWERS: u8 = 12;

/// What a read of one block gave.
#[derive(PartialEq)]
enum Answer {
    Wrong(Bytes),
    /// It failed, and the control read of this copy of the superblock was the first that did not.
    Failed {
        control: usize,
    },
}

/// The reads of one block alone.
#[derive(Default)]
struct Rereads {
    count: u8,
    last: Option<Answer>,
    equal_in_a_row: u8,
}

/// A chunk, and the best that could be read of it.
pub struct Scanned {
    pub chunk: Chunk,
    /// Empty, or zeros in part, where no read has succeeded.
    bytes: Bytes,
    /// The blocks that have neither verified nor proved to be damaged.
    doubtful: VecDeque<Slot>,
    /// Of the first of those.
    rereads: Rereads,
    has_damage: bool,
}

impl Scanned {
    pub fn unread(chunk: Chunk) -> Self {
        let (bytes, doubtful, rereads) = Default::default();
        Self { chunk, bytes, doubtful, rereads, has_damage: false }
    }

    /// Takes the first read, which was of the whole stretch. `None` if that failed.
    pub fn take_stretch(&mut self, sectors: Option<&Sectors>, geometry: &Geometry) {
        let (place, footprint) = (self.chunk.place, self.chunk.footprint(geometry));
        self.bytes = sectors.and_then(|it| it.slice(place, footprint)).unwrap_or_default();
        let is_doubtful = |slot: &Slot| sectors.and_then(|it| slot.verify(it)).is_none();
        self.doubtful = self.chunk.slots(geometry).filter(is_doubtful).collect();
    }

    /// The block to read again, unless that has been done `most_reads` times.
    pub fn to_reread(&self, most_reads: u8) -> Option<Slot> {
        self.doubtful.front().copied().filter(|_| self.rereads.count < most_reads)
    }

    /// Takes a read of [that block](Self::to_reread).
    pub fn take_block(&mut self, sectors: &Sectors, geometry: &Geometry) {
        let slot = self.doubtful[0];
        let stored = sectors.slice(slot.place, slot.end().offset - slot.place.offset);
        let stored = stored.unwrap_or_default();
        let mut bytes = BytesMut::from(std::mem::take(&mut self.bytes));
        bytes.resize(self.chunk.footprint(geometry) as usize, 0);
        let offset = (slot.place.offset - self.chunk.place.offset) as usize;
        bytes[offset..][..stored.len()].copy_from_slice(&stored);
        self.bytes = bytes.freeze();
        match slot.verify(sectors) {
            Some(_) => self.end_doubt(),
            None => self.note(Answer::Wrong(stored)),
        }
    }

    /// A read of that block has failed, and then that of the `control`th superblock has succeeded.
    pub fn take_failure(&mut self, control: usize) {
        self.note(Answer::Failed { control });
    }

    fn note(&mut self, answer: Answer) {
        let Rereads { count, last, equal_in_a_row } = &mut self.rereads;
        *equal_in_a_row = if last.as_ref() == Some(&answer) { *equal_in_a_row + 1 } else { 1 };
        (*count, *last) = (*count + 1, Some(answer));
        if *equal_in_a_row == EQUAL_ANSWERS {
            self.has_damage = true;
            self.end_doubt();
        }
    }

    fn end_doubt(&mut self) {
        self.doubtful.pop_front();
        self.rereads = Rereads::default();
    }

    pub fn is_intact(&self) -> bool {
        !self.has_damage && !self.is_doubtful()
    }

    /// Whether the medium may hold better bytes than were read.
    pub fn is_doubtful(&self) -> bool {
        !self.doubtful.is_empty()
    }

    /// What may take the place of the original, once it is padded with zeros.
    pub fn copy(&self) -> &[u8] {
        assert!(!self.is_doubtful(), "a chunk is moved though its reads disagree");
        &self.bytes
    }
}
