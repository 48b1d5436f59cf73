//! The superblock, which recovery starts from, and the manifest that it names.
//!
//! There is a superblock area at each end of the disk, and each holds two copies. A new superblock
//! goes to the first area and, once durable there, to the second. So a crash always leaves one area
//! whole, and by the time anything is reset on the strength of a superblock, no older one is left
//! to fall back on by mistake.
//!
//! ```text
//! magic (8) | format (4) | Superblock | zeros | checksum (8)        4,096 bytes, twice
//! ```
//!
//! The first area says where the second is. In case it is lost on a device that has grown, so do
//! *signposts*: one before the first extent, and one at the device's present end.

use bytes::Bytes;
use cairn_disk::Buffer;
use serde::{Deserialize, Serialize};

use crate::block::checksum;
use crate::entry::Tally;
use crate::extent::Usage;
use crate::flash::FlashState;
use crate::geometry::{AREA_BYTES, COPY_BYTES, SIGNPOST_OFFSET};
use crate::index::Mirrored;
use crate::log::Position;
use crate::place::{ExtentId, Place};
use crate::{Geometry, Label, OpenError, codec};

const MAGIC: [u8; 8] = *b"CairnExt";
const FORMAT: u32 = 4;
/// That of a disk which has had a flash area. A [`FlashState`] follows its superblock.
pub const FLASH_FORMAT: u32 = 5;
/// Each later one only adds to this. Formats 3 and 4 each added last fields to the manifest, and
/// format 4 more forms of index entry and of record.
const OLDEST_FORMAT: u32 = 2;
const SIGNPOST: [u8; 8] = *b"CairnEnd";
/// Stands in for the superblock while a disk is being formatted, and says that nothing on it
/// matters.
pub const FORMATTING: [u8; 8] = *b"CairnNew";

/// Where the two superblock areas of a disk of this size lie.
pub fn area_offsets(disk_bytes: u64) -> [u64; 2] {
    [0, disk_bytes - disk_bytes % COPY_BYTES as u64 - AREA_BYTES as u64]
}

/// Where the four copies lie.
pub fn copy_offsets(disk_bytes: u64) -> [u64; Superblock::COPIES] {
    let [first, second] = area_offsets(disk_bytes);
    [first, second, first + COPY_BYTES as u64, second + COPY_BYTES as u64]
}

/// The same for a device of any size. On one that is too small for a disk, some lie beyond its end.
pub fn superblock_offsets(device_bytes: u64) -> [u64; 4] {
    copy_offsets(device_bytes.max(AREA_BYTES as u64))
}

/// Whether `sector` is the first of some superblock.
pub fn is_start(sector: &[u8]) -> bool {
    sector.starts_with(&MAGIC)
}

/// Where the signposts of a disk lie on a device. The last is there only if it is beyond the disk.
pub fn signpost_offsets(disk_bytes: u64, device_bytes: u64) -> impl Iterator<Item = u64> {
    let last = copy_offsets(device_bytes)[3];
    [SIGNPOST_OFFSET].into_iter().chain((last >= disk_bytes).then_some(last))
}

/// The signpost of a disk of this size.
pub fn signpost(disk_bytes: u64) -> Bytes {
    let mut sector = [SIGNPOST, disk_bytes.to_le_bytes()].concat();
    sector.extend(checksum(&sector).to_le_bytes());
    sector.resize(COPY_BYTES, 0);
    sector.into()
}

/// The size of the disk, if `sector` is an intact signpost.
pub fn read_signpost(sector: &[u8]) -> Option<u64> {
    let disk_bytes = u64::from_le_bytes(*sector.strip_prefix(&SIGNPOST)?.first_chunk()?);
    (signpost(disk_bytes) == sector).then_some(disk_bytes)
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superblock {
    pub label: Label,
    pub geometry: Geometry,
    /// Counts superblocks. Of those that are intact, the highest is the one.
    pub generation: u64,
    /// The pieces of the [`Manifest`]. The index stream goes on after the last.
    pub manifest: Vec<Mirrored>,
    #[serde(skip)]
    pub flash: FlashState,
}

impl Superblock {
    pub const COPIES: usize = 4;

    /// The contents of a superblock area.
    pub fn encode_area(&self) -> Bytes {
        match self.flash.numbered {
            0 => area_with(&codec::encode(self)),
            _ => sealed_area(MAGIC, FLASH_FORMAT, &codec::encode(&(self, self.flash))),
        }
    }

    /// Decodes one copy, or says what it looks like instead.
    pub fn decode(copy: &[u8]) -> Result<Self, OpenError> {
        if !is_start(copy) {
            let blank = copy.iter().all(|&byte| byte == 0);
            return Err(if blank { OpenError::Blank } else { OpenError::Foreign });
        }
        let damaged = || OpenError::Damaged("superblock");
        let (format, mut contents) = unseal(MAGIC, copy).ok_or_else(damaged)?;
        match format {
            OLDEST_FORMAT..=FORMAT => codec::take(&mut contents).ok_or_else(damaged),
            FLASH_FORMAT => {
                let both = codec::take::<(Self, FlashState)>(&mut contents);
                let (plain, flash) = both.filter(|it| it.1.is_plausible()).ok_or_else(damaged)?;
                let geometry = Geometry { flash_extents: flash.numbered, ..plain.geometry };
                Ok(Self { geometry, flash, ..plain })
            }
            format => Err(OpenError::OtherFormat(format)),
        }
    }
}

/// A superblock area with [`FORMATTING`] for each copy.
pub fn formatting_area() -> Bytes {
    let mut copy = FORMATTING.to_vec();
    copy.resize(COPY_BYTES, 0);
    copy.repeat(2).into()
}

/// The superblock area that holds an encoded superblock.
pub fn area_with(superblock: &[u8]) -> Bytes {
    sealed_area(MAGIC, FORMAT, superblock)
}

/// The format and the contents of one copy from [`sealed_area`], if it is intact.
pub fn unseal(magic: [u8; 8], copy: &[u8]) -> Option<(u32, &[u8])> {
    let (covered, stored) = copy.split_last_chunk()?;
    let (format, contents) = copy.strip_prefix(&magic)?.split_first_chunk()?;
    let is_intact = checksum(covered) == u64::from_le_bytes(*stored);
    is_intact.then_some((u32::from_le_bytes(*format), contents))
}

/// An area that holds `contents` twice, each with a checksum.
pub fn sealed_area(magic: [u8; 8], format: u32, contents: &[u8]) -> Bytes {
    let mut copy = [&magic[..], &format.to_le_bytes(), contents].concat();
    assert!(copy.len() <= COPY_BYTES - 8, "the geometry bounds the size of a superblock");
    copy.resize(COPY_BYTES - 8, 0);
    copy.extend(checksum(&copy).to_le_bytes());
    let mut area = Buffer::with_capacity(AREA_BYTES);
    area.extend_from_slice(&copy);
    area.extend_from_slice(&copy);
    area.freeze()
}

/// A checkpoint: the whole state of the store at one position of the log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub openings: u64,
    /// The store was closed here, and the log has nothing more.
    pub closed: bool,
    /// Where replay starts.
    pub log: Position,
    /// Where the next copies go.
    pub gc_head: Option<Place>,
    pub tally: Tally,
    pub usages: Vec<Usage>,
    /// The pieces of each run's directory, newest run first.
    pub runs: Vec<Vec<Mirrored>>,
    /// The scrub's present pass has verified the extents before this one.
    pub scrubbed_to: ExtentId,
    pub split: ExtentSet,
    /// The pieces of the [`Summary`](crate::summary::Summary), if there is one.
    pub summary: Vec<Mirrored>,
}

/// One bit for each extent, the lowest first. Zeros at the end may be left out.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ExtentSet(Vec<u8>);

impl ExtentSet {
    pub fn contains(&self, ExtentId(nth): ExtentId) -> bool {
        self.0.get(nth as usize / 8).is_some_and(|byte| byte >> (nth % 8) & 1 == 1)
    }

    pub fn set(&mut self, extent: ExtentId, is_in: bool) {
        if self.contains(extent) != is_in {
            let byte = extent.0 as usize / 8;
            self.0.resize(self.0.len().max(byte + 1), 0);
            self.0[byte] ^= 1 << (extent.0 % 8);
        }
    }
}

impl Manifest {
    /// One of format 3 lacks the last two fields, and one of format 2 three. They are then zero or empty.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        (0..=3).find_map(|lacking| codec::decode(&[bytes, &[0; 3][..lacking]].concat()))
    }

    /// Whether a manifest that was read from disk can be used. No honest counter comes near the
    /// bound on them, which keeps later sums from overflowing.
    pub fn is_plausible(&self, geometry: &Geometry) -> bool {
        let usages = self.usages.iter().flat_map(|usage| [usage.live_bytes, usage.born]);
        let counters = [self.openings, self.log.sequence, self.tally.entries, self.tally.bytes];
        self.usages.len() == geometry.all_extents() as usize
            && usages.chain(counters).all(|counter| counter < COUNTER_LIMIT)
            && self.log.is_plausible(geometry)
            && self.gc_head.is_none_or(|place| geometry.is_boundary(place, geometry.extent_bytes))
    }
}

/// Above every counter that a disk can honestly reach, and safe to add up over all extents.
pub const COUNTER_LIMIT: u64 = 1 << 43;
