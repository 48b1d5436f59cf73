//! What the superblock records of a disk's flash area.

use cairn_disk::FLASH_OFFSET;
use serde::{Deserialize, Serialize};

use crate::Geometry;
use crate::geometry::{AREA_BYTES, COPY_BYTES, LEAST_FLASH_EXTENTS, MOST_FLASH_EXTENTS};

/// A flash area that a disk has taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Area {
    pub extents: u32,
    /// Drawn anew each time that an area is taken.
    pub identity: [u8; 16],
}

impl Area {
    pub fn bytes(&self, geometry: &Geometry) -> u64 {
        geometry.flash_area_bytes(self.extents)
    }

    /// Where its two label areas lie.
    pub fn label_offsets(&self, geometry: &Geometry) -> [u64; 2] {
        [FLASH_OFFSET, FLASH_OFFSET + self.bytes(geometry) - AREA_BYTES as u64]
    }

    /// Where the four copies lie.
    pub fn copy_offsets(&self, geometry: &Geometry) -> [u64; 4] {
        let [first, second] = self.label_offsets(geometry);
        [first, second, first + COPY_BYTES as u64, second + COPY_BYTES as u64]
    }
}

/// What format 5 adds to the superblock.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlashState {
    /// See [`Geometry::flash_extents`]. With none, the format is 4.
    pub numbered: u32,
    pub area: Option<Area>,
    /// An area was lost, and nobody has said that this is on record elsewhere.
    pub gone_back: bool,
}

impl FlashState {
    pub fn is_plausible(&self) -> bool {
        (LEAST_FLASH_EXTENTS..=MOST_FLASH_EXTENTS).contains(&self.numbered)
            && self
                .area
                .is_none_or(|it| (LEAST_FLASH_EXTENTS..=self.numbered).contains(&it.extents))
    }
}
