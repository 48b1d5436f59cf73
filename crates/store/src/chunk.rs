//! Chunks: where an object's bytes lie, and how they are verified.
//!
//! ```text
//! block | checksum | block | checksum | ... | metadata | checksum
//! ```
//!
//! A chunk has no header; only the pointer to it says what it is. Each checksum is masked with
//! the random nonce in that pointer, so whatever else may lie there, be it an older chunk or a
//! misdirected write, does not verify. The place is not in the mask: a move is a plain copy.

use bytes::Bytes;
use cairn_disk::Buffer;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::block::CHECKSUM_BYTES;
use crate::place::Place;
use crate::{Block, Geometry};

/// Points at consecutive blocks of one object. All but the last are full.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Chunk {
    pub place: Place,
    pub body_bytes: u32,
    /// The metadata after the body and its checksum, or zero if there is none.
    pub trailer_bytes: u32,
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u32,
}

impl Chunk {
    pub fn new(place: Place, body_bytes: u32, metadata: Option<&Block>, nonce: u32) -> Self {
        let trailer_bytes = metadata.map_or(0, |it| it.bytes().len() as u32 + CHECKSUM_BYTES);
        Self { place, body_bytes, trailer_bytes, nonce }
    }

    /// What it takes on disk.
    pub fn footprint(&self, geometry: &Geometry) -> u32 {
        let blocks = self.body_bytes.div_ceil(geometry.block_bytes);
        self.body_bytes + blocks * CHECKSUM_BYTES + self.trailer_bytes
    }

    pub fn end(&self, geometry: &Geometry) -> Place {
        self.place.plus(self.footprint(geometry))
    }

    /// Whether a pointer that was read from disk can be followed.
    pub fn is_plausible(&self, geometry: &Geometry) -> bool {
        let most = geometry.chunk_footprint();
        geometry.may_log_in(self.place.extent)
            && self.body_bytes <= geometry.chunk_bytes()
            && (self.trailer_bytes == 0 || (CHECKSUM_BYTES..=most).contains(&self.trailer_bytes))
            && (1..=most).contains(&self.footprint(geometry))
            && self.place.offset <= geometry.extent_bytes - self.footprint(geometry)
    }

    /// The blocks of the body, in order.
    pub fn body(&self, geometry: &Geometry) -> impl Iterator<Item = Slot> + use<> {
        let (Self { place, body_bytes, nonce, .. }, block_bytes) = (*self, geometry.block_bytes);
        (0..body_bytes.div_ceil(block_bytes)).map(move |index| Slot {
            place: place.plus(index * (block_bytes + CHECKSUM_BYTES)),
            bytes: block_bytes.min(body_bytes - index * block_bytes),
            mask: mask(nonce, index),
        })
    }

    pub fn metadata(&self, geometry: &Geometry) -> Option<Slot> {
        Some(Slot {
            bytes: self.trailer_bytes.checked_sub(CHECKSUM_BYTES)?,
            place: self.place.plus(self.footprint(geometry) - self.trailer_bytes),
            mask: mask(self.nonce, u32::MAX),
        })
    }

    /// All its blocks, in the order they lie in.
    pub fn slots(&self, geometry: &Geometry) -> impl Iterator<Item = Slot> + use<> {
        self.body(geometry).chain(self.metadata(geometry))
    }
}

fn mask(nonce: u32, index: u32) -> u64 {
    xxh3_64_with_seed(&index.to_le_bytes(), nonce.into())
}

/// Where one block and its checksum lie.
#[derive(Debug, Clone, Copy)]
pub struct Slot {
    pub place: Place,
    pub bytes: u32,
    mask: u64,
}

impl Slot {
    pub fn end(&self) -> Place {
        self.place.plus(self.bytes + CHECKSUM_BYTES)
    }

    /// Appends `block` to `data`, as it is to lie here.
    pub fn store(&self, block: &Block, data: &mut Buffer) {
        data.extend_from_slice(block.bytes());
        data.extend_from_slice(&(block.checksum() ^ self.mask).to_le_bytes());
    }

    /// The block, if it is intact.
    pub fn verify(&self, sectors: &Sectors) -> Option<Block> {
        let mut stored = sectors.slice(self.place, self.bytes + CHECKSUM_BYTES)?;
        let bytes = stored.split_to(self.bytes as usize);
        Block::verified(bytes, u64::from_le_bytes(*stored.first_chunk()?) ^ self.mask)
    }
}

/// Bytes as they were read from an extent.
pub struct Sectors {
    pub start: Place,
    pub bytes: Bytes,
}

impl Sectors {
    /// The first place and the length of the whole sectors that cover `start..end`.
    pub fn covering(start: Place, end: Place, geometry: &Geometry) -> (Place, usize) {
        let offset = start.offset - start.offset % geometry.sector_bytes;
        (Place { offset, ..start }, (geometry.round_up(end.offset) - offset) as usize)
    }

    /// The `len` bytes at `place`, if they were read.
    pub fn slice(&self, place: Place, len: u32) -> Option<Bytes> {
        let from = place.offset.checked_sub(self.start.offset)? as usize;
        let to = from + len as usize;
        (to <= self.bytes.len()).then(|| self.bytes.slice(from..to))
    }
}
