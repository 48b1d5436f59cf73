//! The label of a flash area.
//!
//! ```text
//! label area | extent | extent | ... | label area
//! ```
//!
//! The label is written like the superblock, and just before it: twice in each area, and one area
//! after the other. It names its checkpoint. So recovery can tell flash that has gone back, or
//! that is ahead of a platter which has, from the flash that belongs to the superblock.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::flash::Area;
use crate::superblock::{self, Superblock};
use crate::{Label, codec};

const MAGIC: [u8; 8] = *b"CairnLog";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AreaLabel {
    pub disk: Label,
    pub area: Area,
    /// That of the superblock which follows it.
    pub generation: u64,
    /// That of the log at this checkpoint. Two openings may try for the same generation.
    pub salt: u64,
}

impl AreaLabel {
    /// The contents of a label area.
    pub fn encode_area(&self) -> Bytes {
        superblock::sealed_area(MAGIC, superblock::FLASH_FORMAT, &codec::encode(self))
    }

    /// Decodes one copy, if it is intact.
    pub fn decode(copy: &[u8]) -> Option<Self> {
        let (format, mut contents) = superblock::unseal(MAGIC, copy)?;
        codec::take(&mut contents).filter(|_| format == superblock::FLASH_FORMAT)
    }
}

/// Whether a control read has brought a superblock or the label of a flash area, intact or not.
pub fn is_control(sector: &[u8]) -> bool {
    superblock::is_start(sector) || sector.starts_with(&MAGIC)
}

/// Whether that is intact.
pub fn is_sound_control(copy: &[u8]) -> bool {
    Superblock::decode(copy).is_ok() || AreaLabel::decode(copy).is_some()
}
