//! Addresses on a disk.

use serde::{Deserialize, Serialize};

/// An extent's number, from the start of the disk.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ExtentId(pub u32);

/// A byte of an extent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    pub extent: ExtentId,
    pub offset: u32,
}

impl Place {
    pub fn start_of(extent: ExtentId) -> Self {
        Self { extent, offset: 0 }
    }

    pub fn plus(self, bytes: u32) -> Self {
        Self { offset: self.offset + bytes, ..self }
    }
}
