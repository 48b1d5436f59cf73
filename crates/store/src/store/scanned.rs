//! Piecing a chunk together from reads that may go wrong.
//!
//! A block that has verified in any read is kept. One that never does is called damaged only once
//! the disk keeps giving the same answer for it, and right answers elsewhere, since garbage
//! collection then destroys the original.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

use crate::Geometry;
use crate::chunk::{Chunk, Sectors, Slot};
use crate::probe::MOST_READINGS;

/// So many equal answers in a row show what the medium holds. Each counts only with a control read
/// that verifies, so random faults at any rate pass for a bad sector once in 4^12 times at most.
const EQUAL_ANSWERS: u8 = 12;

/// The last of a series, and how often it has come in a row.
#[derive(Default)]
struct Streak<T> {
    last: T,
    length: u8,
}

impl<T: PartialEq> Streak<T> {
    fn note(&mut self, next: T) {
        self.length = if self.last == next { self.length + 1 } else { 1 };
        self.last = next;
    }
}

/// The reads of one block alone, none of which has verified.
#[derive(Default)]
struct Rereads {
    count: u8,
    /// The wrong bytes, or `None` for a failure.
    answers: Streak<Option<Bytes>>,
    /// Which copy of the superblock was the first to verify after each, if any did.
    controls: Streak<Option<usize>>,
}

/// Why a block stays in doubt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Blame {
    /// The last control read did not verify either.
    Drive,
    /// Its answers differ, though the control reads verified alike all the while.
    Sector,
    Unclear,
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

    /// Takes a read of [that block](Self::to_reread), and returns whether it verified.
    pub fn take_block(&mut self, sectors: Option<&Sectors>, geometry: &Geometry) -> bool {
        self.rereads.count += 1;
        let Some(sectors) = sectors else {
            self.rereads.answers.note(None);
            return false;
        };
        let slot = self.doubtful[0];
        let stored = sectors.slice(slot.place, slot.end().offset - slot.place.offset);
        let stored = stored.unwrap_or_default();
        let mut bytes = BytesMut::from(std::mem::take(&mut self.bytes));
        bytes.resize(self.chunk.footprint(geometry) as usize, 0);
        let offset = (slot.place.offset - self.chunk.place.offset) as usize;
        bytes[offset..][..stored.len()].copy_from_slice(&stored);
        self.bytes = bytes.freeze();
        let has_verified = slot.verify(sectors).is_some();
        match has_verified {
            true => self.end_doubt(),
            false => self.rereads.answers.note(Some(stored)),
        }
        has_verified
    }

    /// After a bad read of that block, this copy of the superblock was the first to verify.
    pub fn take_control(&mut self, copy: Option<usize>) {
        let Rereads { answers, controls, .. } = &mut self.rereads;
        controls.note(copy);
        if copy.is_some() && answers.length.min(controls.length) >= EQUAL_ANSWERS {
            self.has_damage = true;
            self.end_doubt();
        }
    }

    /// For the first doubtful block.
    pub fn blame(&self) -> Blame {
        match self.rereads.controls {
            Streak { last: None, length: 1.. } => Blame::Drive,
            Streak { last: Some(_), length: MOST_READINGS.. } => Blame::Sector,
            _ => Blame::Unclear,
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
