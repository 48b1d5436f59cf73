//! What the kernel says of a block device.

use std::fs::{self, Metadata};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{major, minor};

use super::OpenError;
use crate::Traits;

/// A device's folder. It may be missing, as it is in some containers.
pub(super) struct Sysfs(pub PathBuf);

impl Sysfs {
    /// That of a device, or of the one that a file is on.
    pub fn of(metadata: &Metadata) -> Self {
        let is_device = metadata.file_type().is_block_device();
        let device = if is_device { metadata.rdev() } else { metadata.dev() };
        Self(format!("/sys/dev/block/{}:{}", major(device), minor(device)).into())
    }

    pub fn read(&self, name: &str) -> Option<String> {
        Some(fs::read_to_string(self.0.join(name)).ok()?.trim().into())
    }

    /// A partition has the queue of its drive.
    pub fn queue(&self, name: &str) -> Option<String> {
        let queue = if self.0.join("partition").exists() { "../queue" } else { "queue" };
        self.read(&format!("{queue}/{name}"))
    }

    /// The traits of the device at `path`, unless a store cannot work on it.
    pub fn admit(&self, path: &Path) -> Result<Traits, OpenError> {
        let says = |name, value| self.queue(name).is_some_and(|it| it == value);
        if says("zoned", "host-managed") {
            return Err(OpenError::Zoned(path.into()));
        }
        let (rotates, caches_writes) = (says("rotational", "1"), says("write_cache", "write back"));
        Ok(Traits { rotates, caches_writes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit(queue: &[(&str, &str)]) -> Result<Traits, OpenError> {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("queue")).unwrap();
        for (name, text) in queue {
            fs::write(folder.path().join("queue").join(name), format!("{text}\n")).unwrap();
        }
        Sysfs(folder.path().into()).admit("/dev/sdz".as_ref())
    }

    #[test]
    fn a_drive_says_whether_it_rotates_and_caches_writes() {
        for (rotational, write_cache, rotates, caches_writes) in [
            ("1", "write back", true, true),
            ("1", "write through", true, false),
            ("0", "write back", false, true),
        ] {
            let traits = admit(&[("rotational", rotational), ("write_cache", write_cache)]);
            assert_eq!(traits.unwrap(), Traits { rotates, caches_writes });
        }
        assert_eq!(admit(&[]).unwrap(), Traits::default());
    }

    #[test]
    fn of_zoned_drives_only_a_host_managed_one_is_refused() {
        let error = admit(&[("zoned", "host-managed")]).unwrap_err().to_string();
        assert!(error.contains("/dev/sdz is a host-managed zoned drive"), "{error}");
        for zoned in ["none", "host-aware"] {
            assert_eq!(admit(&[("zoned", zoned)]).unwrap(), Traits::default());
        }
    }
}
