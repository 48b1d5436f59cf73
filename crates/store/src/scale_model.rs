//! A small disk that reclaims as a 16 TB one does, for benchmarks.
//!
//! Left to itself a small disk misleads in both directions. Its extents are small, so that many die
//! whole and little is moved. But reserves of a fixed size, which are nothing on 16 TB, take much of
//! its spare room, and it always counts as short of room.

use crate::{Config, Geometry};

const MODELLED_BYTES: u64 = 16_000_000_000_000;

/// What a disk of any size keeps free or has open: the low-water mark, the log, the survivors and
/// the index. A scale model gets these on top of its size.
const FIXED_EXTENTS: u64 = 12;

/// A stand-in for a 16 TB disk, with its extent size, and the same shares kept in reserve.
///
/// Its index is still that of a small disk, so surveys and merges are far shorter.
#[derive(Debug, Clone, Copy)]
pub struct ScaleModel {
    /// The size against which its fill is to be measured.
    pub nominal_bytes: u64,
}

impl ScaleModel {
    /// How to format it. The device must be somewhat larger than the nominal size.
    pub fn geometry(self) -> Geometry {
        let modelled = Geometry::new(MODELLED_BYTES, None);
        let disk_bytes = self.nominal_bytes + FIXED_EXTENTS * u64::from(modelled.extent_bytes);
        Geometry { disk_bytes, ..modelled }
    }

    /// How to open it.
    pub fn config(self) -> Config {
        let usual = Config::default();
        let scale = self.nominal_bytes as f64 / MODELLED_BYTES as f64;
        Config { burst_bytes: (usual.burst_bytes as f64 * scale) as u64, ..usual }
    }
}
