//! A disk of 16 GiB that reclaims as one of 16 TB does, for benchmarks.
//!
//! Left to itself a small disk misleads in both directions. Its extents are small, so that many die
//! whole and little is moved. But reserves of a fixed size, which are nothing on 16 TB, take much
//! of its spare room, and it always counts as short of room.
//!
//! So the model has the extents of 16 TB, and gets extra ones for its reserves. With this number of
//! them, the high watermark also lies well above the point where writes are throttled, as it does
//! on 16 TB. The index is still a small one, so walks over it are far shorter.

use crate::Geometry;

/// What it keeps free (16) or has open (3), less the 2.3% that 16 TB would keep free too.
const EXTRA_EXTENTS: u64 = 16;

impl Geometry {
    /// The size against which the fill of [`Self::scale_model`] is to be measured.
    pub const SCALE_MODEL_BYTES: u64 = 16 << 30;

    /// A stand-in for a 16 TB disk: its size of extent, and the same share left for garbage.
    pub fn scale_model() -> Self {
        let modelled = Self::new(16_000_000_000_000, None);
        let disk_bytes = Self::SCALE_MODEL_BYTES + EXTRA_EXTENTS * u64::from(modelled.extent_bytes);
        Self { disk_bytes, ..modelled }
    }
}
