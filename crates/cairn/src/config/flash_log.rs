//! Where a node's disks have their logs on flash, and how large those are.

use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use cairn_store::{Geometry, LEAST_FLASH_EXTENTS};

use super::{Config, Storage};

/// 1.5 GiB for a disk of 16 TB.
const USUAL_EXTENTS: u32 = 12;
/// Left to itself, a disk gets no more than one part in so many of its size.
const DISK_SHARE: u64 = 100;

impl Config {
    pub(super) fn flash_log_dir(&self) -> &Path {
        self.storage.flash_log_dir.as_ref().unwrap_or(&self.state_dir)
    }

    /// The folder of the logs' files. It lies within the one that is set, so that it is missing if
    /// that is a mount point with nothing mounted. Disks look there even if they are to get no flash.
    pub fn flash_log_folder(&self) -> PathBuf {
        self.flash_log_dir().join("flash-log")
    }

    pub(super) fn flash_log_warning(&self) -> Option<String> {
        let why = self.storage.flash_log_bytes(self.storage.file_size?.0).err()?;
        Some(format!("the disks of {} get no log on flash: {why}", self.name))
    }
}

impl Storage {
    /// Whether disks are to have their logs on flash.
    pub fn wants_flash_logs(&self) -> bool {
        self.flash_log_size.map_or(self.flash_log_dir.is_some(), |size| size.0 > 0)
    }

    /// How much flash a disk of `disk_bytes` is to have, or why that would be of no use.
    pub fn flash_log_bytes(&self, disk_bytes: u64) -> Result<u64, String> {
        match self.wants_flash_logs() {
            true => area_bytes(&self.geometry(disk_bytes), self.flash_log_size),
            false => Ok(0),
        }
    }
}

fn area_bytes(geometry: &Geometry, size: Option<ByteSize>) -> Result<u64, String> {
    let usual = geometry.flash_area_bytes(USUAL_EXTENTS).min(geometry.disk_bytes / DISK_SHARE);
    // A size such as 80MiB is meant for the extents, and the area's label comes on top.
    let room = size.map_or(usual, |size| size.0.saturating_add(geometry.flash_area_bytes(0)));
    match geometry.flash_extents_in(room) {
        0 => Err(format!(
            "it takes at least {LEAST_FLASH_EXTENTS} extents; set `storage.flash_log_size` to {} or more",
            ByteSize(u64::from(LEAST_FLASH_EXTENTS) * u64::from(geometry.extent_bytes))
        )),
        extents => Ok(geometry.flash_area_bytes(extents)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_gets_twelve_extents_or_a_hundredth_of_its_size_unless_a_size_is_set() {
        let mib = |disk: ByteSize, size| {
            area_bytes(&Geometry::new(disk.0, None), size).ok().map(|bytes| bytes >> 20)
        };
        assert_eq!(mib(ByteSize::tb(16), None), Some(1536));
        assert_eq!(mib(ByteSize::gib(8), None), Some(80));
        assert_eq!(mib(ByteSize::gib(3), None), Some(28));
        assert_eq!(mib(ByteSize::mib(256), None), None);
        assert_eq!(mib(ByteSize::mib(256), Some(ByteSize::mib(5))), Some(5));
        assert_eq!(mib(ByteSize::gib(8), Some(ByteSize::mib(39))), None);
    }
}
