//! Harm done to disk files from outside.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;

use crate::isolation::{run, tool};

const SECTOR_BYTES: usize = 4096;

/// Flips one bit in each of `count` sectors, of those that hold anything.
pub fn flip_bits(disk: &Path, count: usize, random: &mut impl Rng) {
    let file = File::options().read(true).write(true).open(disk).unwrap();
    let sectors = file.metadata().unwrap().len() / SECTOR_BYTES as u64;
    let (mut flipped, mut sector) = (0, [0; SECTOR_BYTES]);
    for _ in 0..10 * sectors {
        let start = random.random_range(0..sectors) * SECTOR_BYTES as u64;
        file.read_exact_at(&mut sector, start).unwrap();
        if let Some(last) = sector.iter().rposition(|&byte| byte != 0) {
            let at = random.random_range(0..=last);
            let byte = sector[at] ^ (1 << random.random_range(0..8));
            file.write_all_at(&[byte], start + at as u64).unwrap();
            flipped += 1;
        }
        if flipped == count {
            return file.sync_data().unwrap();
        }
    }
    panic!("{} holds too little to flip {count} bits in", disk.display());
}

fn image_of(disk: &Path) -> PathBuf {
    disk.with_extension("image")
}

pub fn has_image(disk: &Path) -> bool {
    image_of(disk).exists()
}

pub fn take_image(disk: &Path) {
    copy(disk, &image_of(disk));
}

/// Puts back the last image that was taken.
pub fn roll_back(disk: &Path) {
    copy(&image_of(disk), disk);
}

/// The same, but into the very file that a node may have open.
pub fn roll_back_in_place(disk: &Path) {
    let mut file = File::options().write(true).open(disk).unwrap();
    std::io::copy(&mut File::open(image_of(disk)).unwrap(), &mut file).unwrap();
}

pub fn truncate(disk: &Path) {
    File::create(disk).unwrap();
}

pub fn wipe(disk: &Path) {
    std::fs::remove_file(disk).unwrap();
}

/// Into a new file, as the last writes of a process that was killed may still reach the old one.
fn copy(from: &Path, to: &Path) {
    run(tool("cp").args(["--sparse=always", "--remove-destination"]).args([from, to]));
}
