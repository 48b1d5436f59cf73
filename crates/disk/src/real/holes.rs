//! Allocating a sparse file's blocks ahead of long writes.
//!
//! On ext4 a direct write into a hole has the whole file to itself until the device is done, so
//! other writes and all reads wait. Into blocks that are allocated, any number go at once.

use std::fs::File;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use rustix::fs::{FallocateFlags, FsWord, fallocate, fstatfs};

const EXT4: FsWord = 0xef53;

/// Allocating waits for all I/O on the file, so it is done seldom.
const STRETCH_BYTES: u64 = 32 << 20;

/// A shorter write is soon over, and a disk that has only such stays as sparse as it can be.
const LONG_BYTES: usize = 512 << 10;

/// The stretches of one file that have been allocated since it was opened.
#[derive(Debug, Default)]
pub(super) struct Holes(Mutex<FxHashSet<u64>>);

impl Holes {
    /// `None` where holes cost nothing.
    pub fn of(file: &File) -> Option<Self> {
        let is_file = file.metadata().ok()?.is_file();
        (is_file && fstatfs(file).ok()?.f_type == EXT4).then(Self::default)
    }

    /// Allocates the stretch in which a write ends, if the write is long. Changes no byte.
    pub fn fill(&self, file: &File, size_bytes: u64, offset: u64, len: usize) {
        let stretch = (offset + len as u64).saturating_sub(1) / STRETCH_BYTES;
        if len >= LONG_BYTES && self.0.lock().insert(stretch) {
            let start = stretch * STRETCH_BYTES;
            let bytes = STRETCH_BYTES.min(size_bytes - start);
            let _else_writes_allocate = fallocate(file, FallocateFlags::KEEP_SIZE, start, bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, MetadataExt};

    use super::*;

    #[test]
    fn only_a_long_write_allocates_and_the_file_keeps_its_size_and_its_bytes() {
        let (file, holes) = (tempfile::tempfile().unwrap(), Holes::default());
        let size_bytes = STRETCH_BYTES + 2 * LONG_BYTES as u64;
        file.set_len(size_bytes).unwrap();
        file.write_all_at(b"kept", size_bytes - 4).unwrap();
        let allocated_bytes = || file.metadata().unwrap().blocks() * 512;

        let before = allocated_bytes();
        holes.fill(&file, size_bytes, STRETCH_BYTES, LONG_BYTES - 1);
        assert_eq!(allocated_bytes(), before);
        holes.fill(&file, size_bytes, STRETCH_BYTES, LONG_BYTES);
        assert!(allocated_bytes() < STRETCH_BYTES);

        let mut end = [0; 4];
        file.read_exact_at(&mut end, size_bytes - 4).unwrap();
        assert_eq!((file.metadata().unwrap().len(), &end), (size_bytes, b"kept"));
    }
}
