//! Which disk is measured in simulated time.

use std::sync::Arc;

use anyhow::Result;
use cairn_disk::Profile;
use cairn_store::{Config, Geometry, Handle};

use crate::simulated::SimulatedDisk;
use crate::workload::{GIB, format_as};

/// Its extents have 4 MiB, of which a hundredth is 41 KiB.
const SMALL_BYTES: u64 = 4 * GIB;

// Both are off by default, which gives a small, quick disk with its cache on. Turn them on for
// figures nearer to production's. Their effect on this benchmark is not recorded;
// `journal/a-drives-mechanics.md` has that on a cluster.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Subject {
    /// Use 16 GiB with the extents and reserves of 16 TB, in place of 4 GiB with their own.
    #[arg(long)]
    like_16tb: bool,
    /// Turn the hard disk's write cache off.
    #[arg(long)]
    write_through: bool,
}

impl Subject {
    /// So many `percent` of the disk.
    pub fn bytes(self, percent: u64) -> u64 {
        percent * if self.like_16tb { Geometry::SCALE_MODEL_BYTES } else { SMALL_BYTES } / 100
    }

    pub fn hard_disk(self) -> Profile {
        if self.write_through { Profile::HddWriteThrough } else { Profile::Hdd }
    }

    pub fn disk(self, profile: Profile) -> Arc<SimulatedDisk> {
        SimulatedDisk::new(self.geometry().disk_bytes, profile)
    }

    pub async fn format(self, disk: &Arc<SimulatedDisk>, config: Config) -> Result<Handle> {
        format_as(disk.clone(), self.geometry(), config).await
    }

    fn geometry(self) -> Geometry {
        if self.like_16tb { Geometry::scale_model() } else { Geometry::new(SMALL_BYTES, None) }
    }
}
