//! How a disk is cut up, and the sizes that follow from that.

use cairn_disk::FLASH_OFFSET;
use serde::{Deserialize, Serialize};

use crate::block::CHECKSUM_BYTES;
use crate::place::{ExtentId, Place};
use crate::{BLOCK_BYTES, MAX_KEY_BYTES, OpenError};

const KIB: u32 = 1024;
const MIB: u32 = 1024 * KIB;
/// Chunks grow with extents in this ratio, until they have a MiB.
const CHUNKS_AN_EXTENT: u32 = 32;

/// One copy of the superblock. An area has two.
pub const COPY_BYTES: usize = 4096;
pub const AREA_BYTES: usize = 2 * COPY_BYTES;
/// The room of one copy before it has only the [trial](crate::recovery::blank) of a blank drive.
pub const SIGNPOST_OFFSET: u64 = (AREA_BYTES + COPY_BYTES) as u64;
pub const FIRST_EXTENT_OFFSET: u64 = 2 * AREA_BYTES as u64;
/// What of a disk is not extents.
pub const OVERHEAD_BYTES: u64 = FIRST_EXTENT_OFFSET + AREA_BYTES as u64;

/// A smaller flash area is not used: the log always holds three extents, and one is being emptied.
pub const LEAST_FLASH_EXTENTS: u32 = 5;
/// Of a larger one, only so many are.
pub const MOST_FLASH_EXTENTS: u32 = 64;

/// How a disk is cut up. Fixed when it is formatted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    /// How much of the device is used.
    pub disk_bytes: u64,
    /// The unit of appending and of reset.
    pub extent_bytes: u32,
    /// The unit of I/O. No two writes share one.
    pub sector_bytes: u32,
    /// The unit of checksumming.
    pub block_bytes: u32,
    /// So many numbers, after those of the disk's own extents, are for extents on flash. A disk is
    /// formatted with none. They never get fewer, as old runs of the index may still name them.
    #[serde(skip)]
    pub flash_extents: u32,
}

impl Geometry {
    /// For a real disk. Left to itself it makes up to 2,000 extents, of 1 to 128 MiB.
    pub fn new(disk_bytes: u64, extent_bytes: Option<u32>) -> Self {
        // Smaller extents bound an object to 1 GiB (see `most_chunks`), and a disk with room for
        // 2 GB must take that in one.
        let least = if disk_bytes < 2_000_000_000 { MIB } else { 4 * MIB };
        let fitting = (disk_bytes / 1024).clamp(least.into(), (128 * MIB).into());
        Self {
            disk_bytes,
            extent_bytes: extent_bytes.unwrap_or(1 << fitting.ilog2()),
            sector_bytes: 4 * KIB,
            block_bytes: BLOCK_BYTES as u32,
            flash_extents: 0,
        }
    }

    /// For simulations, where a few operations should cross every kind of boundary.
    pub fn tiny(extents: u32) -> Self {
        let extent_bytes = 32 * KIB;
        Self {
            disk_bytes: u64::from(extents) * u64::from(extent_bytes) + OVERHEAD_BYTES,
            extent_bytes,
            sector_bytes: 512,
            block_bytes: 512,
            flash_extents: 0,
        }
    }

    /// Says why these sizes cannot work on a device of `device_bytes`, if they cannot.
    pub fn check(&self, device_bytes: u64) -> Result<(), OpenError> {
        let Self { disk_bytes, extent_bytes, sector_bytes, block_bytes, .. } = *self;
        let problem = if !matches!(sector_bytes, 512 | 1024 | 2048 | 4096) {
            format!("sectors of {sector_bytes} bytes are not supported; use 512 to 4096")
        } else if !(64..=BLOCK_BYTES as u32).contains(&block_bytes) {
            format!("blocks of {block_bytes} bytes are not supported; use 64 to {BLOCK_BYTES}")
        } else if extent_bytes % (2 * sector_bytes) != 0
            || !(self.least_extent_bytes()..=1024 * MIB).contains(&extent_bytes)
        {
            format!(
                "an extent size of {extent_bytes} bytes does not work; use a multiple of {} from {} \
                 bytes to 1 GiB",
                2 * sector_bytes,
                self.least_extent_bytes()
            )
        } else if disk_bytes > device_bytes {
            format!("the disk should have {disk_bytes} bytes but has {device_bytes}; was it cut?")
        } else if !(32..=self.most_extents()).contains(&self.whole_extents()) {
            format!(
                "the disk would have {} extents of {extent_bytes} bytes, and needs 32 to {}; \
                 change the extent size",
                self.whole_extents(),
                self.most_extents()
            )
        } else {
            return Ok(());
        };
        Err(OpenError::Geometry(problem))
    }

    fn least_extent_bytes(&self) -> u32 {
        (16 * self.block_bytes).max(64 * self.sector_bytes)
    }

    /// The superblock must be able to name the pieces of a manifest that describes them all.
    fn most_extents(&self) -> u64 {
        (u64::from(self.piece_bytes()) * 4).min(1 << 20)
    }

    fn whole_extents(&self) -> u64 {
        self.disk_bytes.saturating_sub(OVERHEAD_BYTES) / u64::from(self.extent_bytes)
    }

    /// How many extents there are, without any on flash.
    pub fn extents(&self) -> u32 {
        self.whole_extents() as u32
    }

    pub(crate) fn has(&self, extent: ExtentId) -> bool {
        extent.0 < self.extents()
    }

    /// How many extents a flash area of `bytes` has for this disk, or 0 if they would be too few.
    pub fn flash_extents_in(&self, bytes: u64) -> u32 {
        let extents = bytes.saturating_sub(self.flash_area_bytes(0)) / u64::from(self.extent_bytes);
        let extents = extents.min(MOST_FLASH_EXTENTS.into()) as u32;
        if extents < LEAST_FLASH_EXTENTS { 0 } else { extents }
    }

    /// The size of a flash area with so many `extents`, and its label.
    pub fn flash_area_bytes(&self, extents: u32) -> u64 {
        2 * AREA_BYTES as u64 + u64::from(extents) * u64::from(self.extent_bytes)
    }

    /// How many extents have a number.
    pub(crate) fn all_extents(&self) -> u32 {
        self.extents() + self.flash_extents
    }

    pub(crate) fn is_flash(&self, extent: ExtentId) -> bool {
        self.flash_extents > 0 && (self.extents()..self.all_extents()).contains(&extent.0)
    }

    /// Whether the log, and so a chunk, can lie in `extent`.
    pub(crate) fn may_log_in(&self, extent: ExtentId) -> bool {
        extent.0 < self.all_extents()
    }

    pub(crate) fn device_offset(&self, Place { extent, offset }: Place) -> u64 {
        let (start, nth) = match self.is_flash(extent) {
            true => (FLASH_OFFSET + AREA_BYTES as u64, extent.0 - self.extents()),
            false => (FIRST_EXTENT_OFFSET, extent.0),
        };
        start + u64::from(nth) * u64::from(self.extent_bytes) + u64::from(offset)
    }

    pub(crate) fn round_up(&self, bytes: u32) -> u32 {
        bytes.next_multiple_of(self.sector_bytes)
    }

    /// Whether writing can go on from `place`, in an extent with `room_bytes` of room.
    pub(crate) fn is_boundary(&self, place: Place, room_bytes: u32) -> bool {
        self.has(place.extent) && self.is_sector_within(place, room_bytes)
    }

    pub(crate) fn is_sector_within(&self, place: Place, room_bytes: u32) -> bool {
        place.offset <= room_bytes && place.offset.is_multiple_of(self.sector_bytes)
    }

    /// The most that a chunk holds. Chunks are never split, so this bounds the waste at the end
    /// of an extent.
    pub(crate) fn chunk_bytes(&self) -> u32 {
        ((self.extent_bytes / CHUNKS_AN_EXTENT).min(MIB) / self.block_bytes).max(1)
            * self.block_bytes
    }

    /// The most that a chunk takes on disk.
    pub(crate) fn chunk_footprint(&self) -> u32 {
        self.chunk_bytes() + (self.chunk_bytes() / self.block_bytes + 1) * CHECKSUM_BYTES
    }

    /// The most metadata that an object may have.
    pub(crate) fn metadata_bytes(&self) -> usize {
        (self.chunk_bytes() as usize).min(BLOCK_BYTES)
    }

    /// The most that one log record takes.
    pub(crate) fn record_bytes(&self) -> u32 {
        (self.extent_bytes / 4).min(2 * MIB)
    }

    /// The most chunks that an object may have, so that the record of its overwrite still fits.
    pub(crate) fn most_chunks(&self) -> usize {
        (self.record_bytes() as usize - MAX_KEY_BYTES - 128) / 32
    }

    /// What those hold, less one for the metadata.
    pub(crate) fn longest_body_bytes(&self) -> u64 {
        (self.most_chunks() as u64 - 1) * u64::from(self.chunk_bytes())
    }

    /// The length to hold against a disk's longest body, for a link of parts of these sizes.
    ///
    /// Each part ends its last chunk. So this is their sum, unless some real disk would run out of
    /// chunks. It is then raised until it is too long for each such disk.
    pub fn linked_bytes(parts: &[u64]) -> u64 {
        let too_long = (1..=CHUNKS_AN_EXTENT).filter_map(|mibs| {
            // Extents of so many whole MiB all have one size of chunk.
            let [least, most] = [0, MIB - 1].map(|more| Self::new(0, Some(mibs * MIB + more)));
            let chunk_bytes = least.chunk_bytes().into();
            let bytes: u64 = parts.iter().map(|it| it.next_multiple_of(chunk_bytes)).sum();
            (bytes > least.longest_body_bytes()).then(|| bytes.min(most.longest_body_bytes() + 1))
        });
        too_long.fold(parts.iter().sum(), u64::max)
    }

    /// The most chunk bytes in one batch of the log.
    pub(crate) fn batch_bytes(&self) -> u32 {
        (self.extent_bytes / 4).min(2 * MIB)
    }

    /// A piece of a body that has less than this can take another chunk, and still fit an extent.
    pub(crate) fn body_piece_bytes(&self) -> u32 {
        self.extent_bytes - self.round_up(self.chunk_footprint())
    }

    /// The size at which directories and manifests are cut.
    pub(crate) fn piece_bytes(&self) -> u32 {
        (self.extent_bytes / 8).min(MIB)
    }

    /// How much of an extent garbage collection and scrub read at a time.
    pub(crate) fn scan_bytes(&self) -> u32 {
        (2 * self.chunk_footprint()).max(2 * MIB).min(self.extent_bytes / 2)
    }

    /// An extent of the log that was given fewer bytes of chunks than this is mostly padding.
    pub(crate) fn padded_below_bytes(&self) -> u64 {
        u64::from(self.extent_bytes / 4)
    }

    /// What garbage collection can be sure to pack into an extent. Emptying one that holds less
    /// gains room.
    pub(crate) fn packed_bytes(&self) -> u32 {
        let padded_writes = (self.extent_bytes + self.extent_bytes / 3) / self.scan_bytes() + 2;
        self.extent_bytes - self.chunk_footprint() - padded_writes * self.sector_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_counts_as_too_long_for_just_the_disks_that_lack_the_chunks() {
        let mib = u64::from(MIB);
        for extent_mibs in [1, 2, 4, 8, 16, 32, 128] {
            let geometry = Geometry::new(0, Some(extent_mibs * MIB));
            for part_bytes in [5 * mib, 5 * mib + 1, 8_000_000, 100 * mib - 1] {
                let chunks = part_bytes.div_ceil(geometry.chunk_bytes().into()) as usize;
                let most = (geometry.most_chunks() - 1) / chunks;
                let fits = |count| {
                    Geometry::linked_bytes(&vec![part_bytes; count])
                        <= geometry.longest_body_bytes()
                };
                assert!(fits(most) && !fits(most + 1), "{part_bytes} in {geometry:?}");
            }
        }
    }
}
