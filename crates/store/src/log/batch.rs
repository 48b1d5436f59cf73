//! The format of the log.
//!
//! ```text
//! frame | chunks | echo | records | zeros to the end of the sector
//! ```
//!
//! The records are the index updates. The echo repeats the records of the batch before, so one
//! bad sector never hides which keys were written. The frame's checksum is seeded with the salt
//! of this opening and with the batch's place, so that stale frames, misdirected ones, and objects
//! that contain a disk image never parse; and it covers the checksum of the frame before.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::place::{ExtentId, Place};
use crate::{Geometry, codec};

pub const FRAME_BYTES: u32 = 128;

/// Where the log goes on.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    /// New at each opening, so that nothing beyond the last cut can come back.
    pub salt: u64,
    /// The next batch starts here or, if it does not fit, in the first upcoming extent.
    pub place: Place,
    /// The next two extents. Naming two lets recovery cross an extent whose frames are all lost.
    pub upcoming: [ExtentId; 2],
    /// The number of the next batch. The first is 1.
    pub sequence: u64,
    /// The checksum of the last frame.
    pub chain: u64,
}

impl Position {
    pub fn extents(&self) -> [ExtentId; 3] {
        [self.place.extent, self.upcoming[0], self.upcoming[1]]
    }

    pub fn is_plausible(&self, geometry: &Geometry) -> bool {
        let [a, b, c] = self.extents();
        geometry.is_sector_within(self.place, geometry.extent_bytes)
            && [a, b, c].into_iter().all(|extent| geometry.may_log_in(extent))
            && (a != b && b != c && a != c)
            && self.sequence > 0
    }
}

/// One of a batch's three parts.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Section {
    pub bytes: u32,
    pub checksum: u64,
}

impl Section {
    pub fn of(contents: &[u8]) -> Self {
        Self { bytes: contents.len() as u32, checksum: crate::block::checksum(contents) }
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Frame {
    pub sequence: u64,
    /// Batches up to this one were durable when this was written: if they are bad, it is rot.
    pub confirms_through: u64,
    /// The checksum of the frame before.
    pub previous: u64,
    pub upcoming: [ExtentId; 2],
    /// The chunks, the echo and the records.
    pub sections: [Section; 3],
}

impl Frame {
    /// The length of the whole batch, without its padding.
    pub fn batch_bytes(&self) -> u64 {
        let sections = self.sections.iter().map(|section| u64::from(section.bytes));
        u64::from(FRAME_BYTES) + sections.sum::<u64>()
    }

    /// Fills in the start of `batch`, and returns the frame's checksum.
    pub fn encode(&self, batch: &mut [u8], salt: u64, place: Place) -> u64 {
        let (stored, fields) = batch[..FRAME_BYTES as usize].split_at_mut(8);
        let encoded = codec::encode(self);
        fields[..encoded.len()].copy_from_slice(&encoded);
        let checksum = bound_checksum(fields, salt, place);
        stored.copy_from_slice(&checksum.to_le_bytes());
        checksum
    }

    /// The frame at the start of `sector` and its checksum, if one was written there.
    pub fn decode(sector: &[u8], salt: u64, place: Place) -> Option<(Self, u64)> {
        let (stored, mut fields) = sector.get(..FRAME_BYTES as usize)?.split_first_chunk()?;
        let checksum = bound_checksum(fields, salt, place);
        (checksum == u64::from_le_bytes(*stored)).then_some(())?;
        Some((codec::take(&mut fields)?, checksum))
    }

    /// The same, even if one of its bits has flipped.
    pub fn decode_correcting(sector: &[u8], salt: u64, place: Place) -> Option<(Self, u64)> {
        let stored: &[u8; FRAME_BYTES as usize] = sector.first_chunk()?;
        let with_flip = |bit: usize| {
            let mut frame = *stored;
            frame[bit / 8] ^= 1 << (bit % 8);
            Self::decode(&frame, salt, place)
        };
        Self::decode(sector, salt, place).or_else(|| (0..8 * stored.len()).find_map(with_flip))
    }
}

fn bound_checksum(fields: &[u8], salt: u64, place: Place) -> u64 {
    let place = u64::from(place.extent.0) << 32 | u64::from(place.offset);
    xxh3_64_with_seed(fields, xxh3_64_with_seed(&place.to_le_bytes(), salt))
}

/// A change to what a checkpoint holds. Each says its whole effect, and has already passed
/// whatever condition it had, so replay reads nothing from the index.
#[derive(Debug, Serialize, Deserialize)]
pub enum Record<'a> {
    /// A key's entry was replaced.
    Update {
        #[serde(serialize_with = "codec::slice")]
        key: &'a [u8],
        /// See [`Entry::encode`](crate::entry::Entry::encode).
        #[serde(serialize_with = "codec::slice")]
        value: &'a [u8],
        old_value_bytes: u32,
        /// What the old entry pointed at.
        released: SmallVec<[(ExtentId, u32); 2]>,
    },
    /// Garbage collection's copies have been written up to here.
    GcHead(Place),
    /// This extent has been split into small ones.
    Split(ExtentId),
    /// The next record replaces this entry by one that looks different.
    Replaced(crate::Appearance),
}
