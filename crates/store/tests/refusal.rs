//! A file that is not ours to open is refused with the reason, and left exactly as it was.

#![cfg(test)]

use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use cairn_disk::Options;
use cairn_store::{Block, Config, Geometry, Handle, Key, Label, OpenError, Start, Version};
use futures::executor::block_on;
use rand::RngCore;

const DISK_BYTES: u64 = 40 << 20;
const SECTOR_BYTES: u64 = 4096;
const SUPERBLOCK_COPIES: [u64; 4] =
    [0, SECTOR_BYTES, DISK_BYTES - 2 * SECTOR_BYTES, DISK_BYTES - SECTOR_BYTES];

struct Scratch {
    _folder: tempfile::TempDir,
    path: PathBuf,
}

impl Scratch {
    fn holding(contents: &[u8]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("disk");
        std::fs::write(&path, contents).unwrap();
        Self { _folder: folder, path }
    }

    fn formatted() -> Self {
        let scratch = Self::holding(&[]);
        scratch.file().set_len(DISK_BYTES).unwrap();
        let geometry = Geometry::new(DISK_BYTES, None);
        let store = scratch.start(Start::Format { label: Label([1; 32]), geometry }).unwrap();
        block_on(store.close()).unwrap();
        scratch
    }

    fn file(&self) -> std::fs::File {
        std::fs::File::options().read(true).write(true).open(&self.path).unwrap()
    }

    fn start(&self, start: Start) -> Result<Handle, OpenError> {
        let disk = cairn_disk::open(&self.path, &Options::default()).unwrap();
        Ok(block_on(Handle::start(disk, start, Config::default(), rand::random(), drop))?.0)
    }

    fn untouched_by<T>(&self, attempt: impl FnOnce() -> T) -> T {
        let state = || {
            (self.path.metadata().unwrap().modified().unwrap(), std::fs::read(&self.path).unwrap())
        };
        let before = state();
        let outcome = attempt();
        assert!(state() == before, "the file was written to");
        outcome
    }

    fn refusal(&self) -> OpenError {
        self.untouched_by(|| self.start(Start::Existing).err().expect("it should be refused"))
    }

    /// Changes one copy of the superblock, and makes its checksum right.
    fn rewrite_superblock(&self, offset: u64, change: impl FnOnce(&mut [u8])) {
        let mut covered = vec![0; SECTOR_BYTES as usize - 8];
        self.file().read_exact_at(&mut covered, offset).unwrap();
        change(&mut covered);
        let checksum = Block::new(covered.clone().into()).checksum().to_le_bytes();
        self.file().write_all_at(&[&covered[..], &checksum].concat(), offset).unwrap();
    }
}

#[test]
fn somebody_elses_file_is_foreign_whatever_its_size() {
    let mut noise = vec![0; DISK_BYTES as usize];
    rand::rng().fill_bytes(&mut noise);
    for len in [12, 5000, 100_000, noise.len()] {
        assert_eq!(Scratch::holding(&noise[..len]).refusal(), OpenError::Foreign, "{len} bytes");
    }
}

/// Blank invites formatting, and several file systems and volume managers start with zeros.
#[test]
fn a_file_system_whose_first_sectors_are_zeros_is_not_blank() {
    let mut contents = vec![0; DISK_BYTES as usize];
    assert_eq!(Scratch::holding(&contents).refusal(), OpenError::Blank);
    for superblock in [1 << 10, 64 << 10, 128 << 10] {
        contents.fill(0);
        contents[superblock] = 1;
        assert_eq!(Scratch::holding(&contents).refusal(), OpenError::Foreign, "at {superblock}");
    }
}

#[test]
fn a_newer_format_is_refused_even_if_its_upgrade_was_cut_short() {
    for upgraded in [
        &SUPERBLOCK_COPIES[..],
        &SUPERBLOCK_COPIES[..2],
        &SUPERBLOCK_COPIES[..1],
        &SUPERBLOCK_COPIES[3..],
    ] {
        let scratch = Scratch::formatted();
        for &offset in upgraded {
            scratch.rewrite_superblock(offset, |superblock| {
                superblock[8..12].copy_from_slice(&99u32.to_le_bytes())
            });
        }
        assert_eq!(scratch.refusal(), OpenError::OtherFormat(99), "{upgraded:?}");
    }
}

#[test]
fn a_disk_with_no_intact_superblock_is_damaged() {
    let scratch = Scratch::formatted();
    for offset in SUPERBLOCK_COPIES {
        scratch.file().write_all_at(b"rot", offset + 100).unwrap();
    }
    assert_eq!(scratch.refusal(), OpenError::Damaged("superblock"));
}

/// Blank invites formatting, and all that lies between the superblocks may be intact.
#[test]
fn a_disk_whose_start_was_wiped_is_not_blank_while_any_superblock_is_left_however_rotten() {
    for left in &SUPERBLOCK_COPIES[2..] {
        let scratch = Scratch::formatted();
        let file = scratch.file();
        file.write_all_at(&vec![0; 2 << 20], 0).unwrap();
        for offset in SUPERBLOCK_COPIES.iter().filter(|&offset| offset != left) {
            file.write_all_at(&[0; SECTOR_BYTES as usize], *offset).unwrap();
        }
        file.write_all_at(b"rot", left + 100).unwrap();
        assert_eq!(scratch.refusal(), OpenError::Damaged("superblock"), "at {left}");
    }
}

#[test]
fn a_disk_that_was_cut_short_says_so() {
    let scratch = Scratch::formatted();
    scratch.file().set_len(DISK_BYTES / 2).unwrap();
    assert!(scratch.refusal().to_string().contains("was it cut?"));
}

#[test]
fn a_disk_in_use_is_refused_and_its_user_goes_on() {
    let scratch = Scratch::formatted();
    let store = scratch.start(Start::Existing).unwrap();
    let options = Options { create_bytes: Some(2 * DISK_BYTES), ..Options::default() };
    let second = scratch.untouched_by(|| cairn_disk::open(&scratch.path, &options));
    assert!(matches!(second, Err(cairn_disk::OpenError::InUse(_))));
    block_on(store.delete(Key::new(), Version::default())).unwrap();
}
