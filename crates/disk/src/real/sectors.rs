//! Whether a write of whole sectors leaves its neighbours alone, as the store relies on.

use std::fs::File;
use std::os::unix::fs::FileTypeExt;

use rustix::fs::{fstatvfs, ioctl_blkpbszget, ioctl_blksszget};

use super::SECTOR_BYTES;
use super::sysfs::Sysfs;

/// What the kernel says of a device, or of the one that a file is on. What it does not say is 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Sectors {
    logical_bytes: u64,
    physical_bytes: u64,
    /// Whether it is a partition or a volume that starts within a physical sector.
    is_misaligned: bool,
    /// Those of the file system, if the disk is a file.
    block_bytes: u64,
}

impl Sectors {
    pub fn of(file: &File) -> Self {
        let Ok(metadata) = file.metadata() else { return Self::default() };
        let is_device = metadata.file_type().is_block_device();
        let sectors = Self::in_sysfs(&Sysfs::of(&metadata));
        if !is_device {
            return Self { block_bytes: fstatvfs(file).map_or(0, |it| it.f_frsize), ..sectors };
        }
        // These work in a container that has no sysfs.
        let logical_bytes = ioctl_blksszget(file).map_or(sectors.logical_bytes, u64::from);
        let physical_bytes = ioctl_blkpbszget(file).map_or(sectors.physical_bytes, u64::from);
        Self { logical_bytes, physical_bytes, ..sectors }
    }

    fn in_sysfs(sysfs: &Sysfs) -> Self {
        let number = |text: Option<String>| text?.parse::<i64>().ok();
        let size =
            |name| number(sysfs.queue(&format!("{name}_block_size"))).map_or(0, i64::unsigned_abs);
        Self {
            logical_bytes: size("logical"),
            physical_bytes: size("physical"),
            // It is -1 for a volume whose parts disagree.
            is_misaligned: number(sysfs.read("alignment_offset")).is_some_and(|it| it != 0),
            block_bytes: 0,
        }
    }

    /// Why a power cut during a write could damage other data, and what to do about it.
    pub fn hazard(self) -> Option<String> {
        let Self { logical_bytes, physical_bytes, is_misaligned, block_bytes } = self;
        let sector_bytes = logical_bytes.max(physical_bytes);
        let (fault, remedy) = if sector_bytes > SECTOR_BYTES as u64 {
            let kind = if logical_bytes == sector_bytes { "logical" } else { "physical" };
            (
                format!("its device has {kind} sectors of {sector_bytes} bytes"),
                format!("use one with sectors of at most {SECTOR_BYTES}"),
            )
        } else if is_misaligned {
            (
                "its partition or volume does not start on a physical sector".into(),
                "make that again at a multiple of 1 MiB".into(),
            )
        } else if (1..sector_bytes).contains(&block_bytes) {
            (
                format!(
                    "its file system has blocks of {block_bytes} bytes on sectors of {sector_bytes}"
                ),
                format!("make that again with blocks of {SECTOR_BYTES}"),
            )
        } else {
            return None;
        };
        Some(format!(
            "{fault}, so each write rewrites its neighbours, and a power cut can damage objects that \
             were stored earlier; {remedy}"
        ))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_device_is_safe_only_if_no_two_of_our_sectors_share_one_of_its_own() {
        for (logical_bytes, physical_bytes, is_misaligned, block_bytes, complaint) in [
            (512, 512, false, 0, None),
            (512, 4096, false, 0, None),
            (4096, 4096, false, 4096, None),
            (512, 512, false, 1024, None),
            (512, 4096, false, 65536, None),
            (0, 0, false, 131_072, None),
            (16384, 16384, false, 0, Some("logical sectors of 16384")),
            (512, 8192, false, 0, Some("physical sectors of 8192")),
            (4096, 16384, false, 4096, Some("physical sectors of 16384")),
            (512, 4096, true, 0, Some("does not start on a physical sector")),
            (512, 4096, true, 4096, Some("does not start on a physical sector")),
            (512, 4096, false, 1024, Some("blocks of 1024 bytes on sectors of 4096")),
        ] {
            let sectors = Sectors { logical_bytes, physical_bytes, is_misaligned, block_bytes };
            match (sectors.hazard(), complaint) {
                (Some(hazard), Some(complaint)) => assert!(hazard.contains(complaint), "{hazard}"),
                (hazard, _) => assert_eq!(hazard.as_deref(), complaint, "{sectors:?}"),
            }
        }
    }

    #[test]
    fn a_partition_has_the_sectors_of_its_drive_and_an_alignment_of_its_own() {
        let sysfs = tempfile::tempdir().unwrap();
        let at = |path| sysfs.path().join(path);
        for (path, text) in [
            ("sda/queue/logical_block_size", "512\n"),
            ("sda/queue/physical_block_size", "4096\n"),
            ("sda/alignment_offset", "0\n"),
            ("sda/sda1/partition", "1\n"),
            ("sda/sda1/alignment_offset", "512\n"),
        ] {
            fs::create_dir_all(at(path).parent().unwrap()).unwrap();
            fs::write(at(path), text).unwrap();
        }
        std::os::unix::fs::symlink("sda/sda1", at("8:1")).unwrap();
        let drive = Sectors { logical_bytes: 512, physical_bytes: 4096, ..Sectors::default() };
        assert_eq!(Sectors::in_sysfs(&Sysfs(at("sda"))), drive);
        assert_eq!(Sectors::in_sysfs(&Sysfs(at("8:1"))), Sectors { is_misaligned: true, ..drive });
        assert_eq!(Sectors::in_sysfs(&Sysfs(at("0:52"))), Sectors::default());
    }
}
