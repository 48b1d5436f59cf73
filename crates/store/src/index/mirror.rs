//! Index extents, in which everything is written twice: once in each half.
//!
//! The index is a small part of a disk and says what all the rest is. With two copies, a bad
//! sector in it costs nothing, and no part of the key space ever has to be given up as unknown.

use bytes::Bytes;
use cairn_disk::{Buffer, Priority};
use serde::{Deserialize, Serialize};

use crate::Geometry;
use crate::block::checksum;
use crate::chunk::Sectors;
use crate::extent::Role;
use crate::medium::Medium;
use crate::place::Place;
use crate::scheduler::Dependency;

/// How much of the index is written or read ahead at a time.
pub const STRETCH_BYTES: u32 = 256 * 1024;

/// Which of the two copies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Side {
    First,
    Second,
}

impl Side {
    /// Attempts alternate between the copies.
    pub fn for_attempt(attempt: u8) -> Self {
        if attempt.is_multiple_of(2) { Self::First } else { Self::Second }
    }
}

/// Points at bytes in an index extent. The checksum is in the pointer, so nothing stale passes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirrored {
    /// Of the first copy.
    pub place: Place,
    pub bytes: u32,
    #[serde(with = "postcard::fixint::le")]
    checksum: u64,
}

impl Mirrored {
    pub fn to(place: Place, bytes: &[u8]) -> Self {
        Self { place, bytes: bytes.len() as u32, checksum: checksum(bytes) }
    }

    pub fn is_plausible(&self, geometry: &Geometry) -> bool {
        geometry.has(self.place.extent)
            && (1..=half_bytes(geometry)).contains(&self.bytes)
            && self.place.offset <= half_bytes(geometry) - self.bytes
    }

    /// Where one copy starts and ends.
    pub fn span(&self, side: Side, geometry: &Geometry) -> (Place, Place) {
        let start = self.place.plus(if side == Side::First { 0 } else { half_bytes(geometry) });
        (start, start.plus(self.bytes))
    }

    /// The bytes, if this copy of them is intact.
    pub fn verify(&self, side: Side, sectors: &Sectors, geometry: &Geometry) -> Option<Bytes> {
        let bytes = sectors.slice(self.span(side, geometry).0, self.bytes)?;
        (checksum(&bytes) == self.checksum).then_some(bytes)
    }

    /// How many of `items`, from the first on, are worth reading together.
    pub fn stretch(mut items: impl Iterator<Item = Self>) -> usize {
        let Some(first) = items.next() else { return 0 };
        let ahead = first.place..first.place.plus(STRETCH_BYTES);
        let mut last = first.place;
        let follows = |item: &Self| {
            ahead.contains(&item.place) && std::mem::replace(&mut last, item.place) < item.place
        };
        1 + items.take_while(follows).count()
    }
}

/// What an index extent holds.
pub fn half_bytes(geometry: &Geometry) -> u32 {
    geometry.extent_bytes / 2
}

/// Appends to index extents.
pub struct IndexStream {
    /// Of its writes from now on.
    pub priority: Priority,
    /// Where `unwritten` goes.
    place: Option<Place>,
    unwritten: Vec<u8>,
    written: Dependency,
}

impl Default for IndexStream {
    fn default() -> Self {
        let (place, unwritten, written) = Default::default();
        Self { priority: Priority::Background, place, unwritten, written }
    }
}

impl IndexStream {
    /// Goes on in the first whole sector after `last`.
    pub fn after(last: &Mirrored, geometry: &Geometry) -> Self {
        let offset = geometry.round_up(last.place.offset + last.bytes);
        Self { place: Some(Place { offset, ..last.place }), ..Self::default() }
    }

    /// Appends `bytes`, unless that needs an extent and no more than `leave_free` are free.
    pub fn append<R>(
        &mut self,
        medium: &mut Medium<R>,
        bytes: &[u8],
        leave_free: u32,
    ) -> Option<Mirrored> {
        let len = bytes.len() as u32;
        let next = self.place.map(|place| place.plus(self.unwritten.len() as u32));
        let place = match next.filter(|next| next.offset + len <= half_bytes(&medium.geometry)) {
            Some(place) => place,
            None if medium.extents.free_count() <= leave_free => return None,
            None => {
                self.write_out(medium);
                *self.place.insert(Place::start_of(medium.extents.allocate(Role::Index)?))
            }
        };
        self.unwritten.extend_from_slice(bytes);
        if self.unwritten.len() >= STRETCH_BYTES as usize {
            self.write_out(medium);
        }
        Some(Mirrored::to(place, bytes))
    }

    /// Writes what has been appended. Returns the dependency of all that the stream ever took.
    pub fn write_out<R>(&mut self, medium: &mut Medium<R>) -> Dependency {
        if let Some(place) = self.place.filter(|_| !self.unwritten.is_empty()) {
            let padded = medium.geometry.round_up(self.unwritten.len() as u32);
            let mut buffer = Buffer::with_capacity(padded as usize);
            buffer.extend_from_slice(&std::mem::take(&mut self.unwritten));
            buffer.resize(padded as usize);
            let data = buffer.freeze();
            for place in [place, place.plus(half_bytes(&medium.geometry))] {
                let copy = medium.write_index(place, data.clone(), self.priority);
                self.written = medium.scheduler.and(self.written, copy);
            }
            self.place = Some(place.plus(padded));
        }
        self.written
    }
}
