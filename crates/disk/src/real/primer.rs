//! Writing zeros ahead of a stream of small commits into a sparse file.
//!
//! A flush after a write into a hole must also save the file system's record of where the new
//! blocks are, which takes two more requests to the device, one after the other, or a commit of its
//! journal. Blocks that were only allocated are no better. So now and then a write is lengthened
//! with zeros, and the next ones find their blocks written already.
//!
//! Nobody can tell: zeros go only where zeros were just read, while no other write is under way.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use bytes::Bytes;
#[cfg(test)]
use cairn_interleave::{Mutex, RwLock};
#[cfg(not(test))]
use parking_lot::{Mutex, RwLock};
use rustix::fs::{SeekFrom, seek};

use super::SECTOR_BYTES;
use crate::Buffer;

/// Longer stretches hold up one commit for longer, and gained nothing more.
const AHEAD_BYTES: usize = 512 << 10;
/// Where writes are longer than this on average, too few fit in one stretch to pay for it.
const SMALL_BYTES: usize = AHEAD_BYTES / 3;
/// About so many of the latest writes make up that average.
const RECENT_WRITES: usize = 16;
/// Priming is paid for out of the time that flushes take, and may cost one part in this many. So it
/// stops by itself where flushes are free, or where bytes are what a device is short of.
const FLUSH_SHARE: u32 = 3;
/// What a disk must have earned before its first. It keeps the file of an idle one small.
const FIRST_DEBT: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub(super) struct Primer {
    /// Shared by plain writes, and held alone by one that primes.
    writing: RwLock<()>,
    history: Mutex<History>,
}

#[derive(Debug)]
struct History {
    last_end: u64,
    mean_bytes: usize,
    /// What priming has cost, and flushes have not paid for yet.
    debt: Duration,
}

impl Primer {
    pub fn new() -> Self {
        let history = History { last_end: 0, mean_bytes: 0, debt: FIRST_DEBT };
        Self { writing: RwLock::new(()), history: Mutex::new(history) }
    }

    pub fn note_flush(&self, took: Duration) {
        let debt = &mut self.history.lock().debt;
        *debt = debt.saturating_sub(took / FLUSH_SHARE);
    }

    /// Writes `data`, which is aligned. Every write to `file` must come through here.
    pub fn write(&self, file: &File, offset: u64, data: &Bytes) -> io::Result<()> {
        let end = offset + data.len() as u64;
        if self.history.lock().favours_priming(offset, data.len())
            && let Some(_alone) = self.writing.try_write()
            && is_hole(file, end - SECTOR_BYTES as u64, end + AHEAD_BYTES as u64)
        {
            let began = Instant::now();
            let outcome = write_primed(file, offset, data);
            self.history.lock().debt += began.elapsed();
            // The file system may have room for the data and none for the zeros.
            if !outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::StorageFull) {
                return outcome;
            }
        }
        let _shared = self.writing.read();
        file.write_all_at(data, offset)
    }
}

impl History {
    fn favours_priming(&mut self, offset: u64, bytes: usize) -> bool {
        let follows = std::mem::replace(&mut self.last_end, offset + bytes as u64) == offset;
        self.mean_bytes = (self.mean_bytes * (RECENT_WRITES - 1) + bytes) / RECENT_WRITES;
        follows && bytes > 0 && self.mean_bytes.max(bytes) <= SMALL_BYTES && self.debt.is_zero()
    }
}

/// Only a hint: file systems have been wrong about their holes.
fn is_hole(file: &File, start: u64, end: u64) -> bool {
    match seek(file, SeekFrom::Data(start)) {
        Ok(next_data) => next_data >= end,
        Err(error) => error == rustix::io::Errno::NXIO,
    }
}

fn write_primed(file: &File, offset: u64, data: &Bytes) -> io::Result<()> {
    let mut buffer = Buffer::for_writing(data.len() + AHEAD_BYTES);
    buffer.extend_from_slice(data);
    buffer.resize(data.len() + AHEAD_BYTES);
    // To read a hole takes no request to the device. Beyond the file's end it fails.
    let ahead = &mut buffer[data.len()..];
    let is_blank = file.read_exact_at(ahead, offset + data.len() as u64).is_ok()
        && ahead.iter().fold(0, |bits, byte| bits | byte) == 0;
    #[cfg(test)]
    cairn_interleave::switch();
    file.write_all_at(if is_blank { &buffer } else { data }, offset)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    const SECTOR: u64 = SECTOR_BYTES as u64;

    fn sparse(bytes: u64) -> File {
        let file = tempfile::tempfile().unwrap();
        file.set_len(bytes).unwrap();
        file
    }

    fn contents(file: &File) -> Vec<u8> {
        let mut bytes = vec![0; file.metadata().unwrap().len() as usize];
        file.read_exact_at(&mut bytes, 0).unwrap();
        bytes
    }

    /// Commits a sector of ones at each of `sectors`, with flushes that each take so long.
    fn commit(primer: &Primer, file: &File, sectors: impl Iterator<Item = u64>, flush: Duration) {
        for sector in sectors {
            primer.write(file, sector * SECTOR, &vec![1; SECTOR_BYTES].into()).unwrap();
            primer.note_flush(flush);
        }
    }

    #[test]
    fn only_a_stream_of_small_commits_with_costly_flushes_is_primed() {
        for (stride, flush, primed) in
            [(1, Duration::MAX, true), (2, Duration::MAX, false), (1, Duration::ZERO, false)]
        {
            let file = sparse(8 << 20);
            commit(&Primer::new(), &file, (0..10).map(|nth| nth * stride), flush);
            let allocated_bytes = file.metadata().unwrap().blocks() * 512;
            assert_eq!(allocated_bytes >= AHEAD_BYTES as u64, primed, "{stride}, {flush:?}");
        }
    }

    #[test]
    fn small_writes_among_long_ones_are_not_primed() {
        let mut history = History { last_end: 0, mean_bytes: 0, debt: Duration::ZERO };
        let mut favours = |bytes| history.favours_priming(history.last_end, bytes);
        assert!(favours(SECTOR_BYTES));
        assert!(![2 << 20; 8].into_iter().chain([SECTOR_BYTES; 8]).any(&mut favours));
        assert!([SECTOR_BYTES; 32].into_iter().any(favours));
    }

    #[test]
    fn zeros_go_neither_over_data_nor_beyond_the_end() {
        let (file, ones) = (sparse(1 << 20), Bytes::from(vec![1; SECTOR_BYTES]));
        let mut expected = contents(&file);
        for offset in [AHEAD_BYTES, 0, expected.len() - 2 * SECTOR_BYTES] {
            write_primed(&file, offset as u64, &ones).unwrap();
            expected[offset..][..SECTOR_BYTES].fill(1);
        }
        assert!(contents(&file) == expected);
    }

    #[test]
    fn a_write_ahead_of_the_stream_is_kept_in_any_interleaving() {
        cairn_interleave::explore(100, || {
            let (file, primer) = (sparse(1 << 20), Primer::new());
            commit(&primer, &file, 0..1, Duration::MAX);
            cairn_interleave::thread::scope(|scope| {
                scope.spawn(|| commit(&primer, &file, 1..2, Duration::ZERO));
                commit(&primer, &file, 100..101, Duration::ZERO);
            });
            assert_eq!(contents(&file)[100 * SECTOR_BYTES], 1);
        });
    }

    #[test]
    fn a_write_that_races_the_zeros_is_kept() {
        for lag in (0..100).map(|nth| Duration::from_micros(10 * nth)) {
            let (file, primer) = (sparse(2 << 20), Primer::new());
            commit(&primer, &file, 0..1, Duration::MAX);
            std::thread::scope(|scope| {
                let (file, primer) = (&file, &primer);
                scope.spawn(move || commit(primer, file, 1..2, Duration::ZERO));
                std::thread::sleep(lag);
                commit(primer, file, 100..101, Duration::ZERO);
            });
            assert_eq!(contents(&file)[100 * SECTOR_BYTES], 1);
        }
    }
}
