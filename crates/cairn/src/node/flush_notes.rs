//! Each disk's latest flush count, in a file that is written often and never flushed.
//!
//! The kernel keeps it when the process is killed. After a power cut it may be older or torn, and
//! the counts that are saved once a second stand in.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use cairn_cluster::FlushCounts;
use cairn_map::DiskId;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// A disk's id (4 bytes), its count (8), and a checksum of those (4). Little-endian.
const NOTE_BYTES: usize = 16;

pub struct FlushNotes {
    file: Option<File>,
    /// In the file's order, in which each disk keeps its place. `None` where it is unreadable.
    notes: Mutex<Vec<Option<(DiskId, u64)>>>,
}

impl FlushNotes {
    pub fn open(path: &Path) -> Self {
        let bytes = std::fs::read(path).unwrap_or_default();
        let notes = bytes.as_chunks().0.iter().map(decode).collect();
        let file = File::options().create(true).truncate(false).write(true).open(path);
        let warn = |error: &_| tracing::warn!("cannot write {}: {error}", path.display());
        Self { file: file.inspect_err(warn).ok(), notes: Mutex::new(notes) }
    }

    pub fn read(&self) -> FlushCounts {
        self.notes.lock().iter().flatten().copied().collect()
    }

    /// A failure is passed over: the counts that are saved once a second meet it too, and report it.
    pub fn write(&self, disk: DiskId, flush_count: u64) {
        let mut notes = self.notes.lock();
        let known = notes.iter().position(|note| note.is_some_and(|(id, _)| id == disk));
        let at = known.unwrap_or_else(|| {
            notes.push(None);
            notes.len() - 1
        });
        notes[at] = Some((disk, flush_count));
        drop(notes);
        if let Some(file) = &self.file {
            file.write_all_at(&encode(disk, flush_count), (at * NOTE_BYTES) as u64).ok();
        }
    }
}

fn encode(disk: DiskId, flush_count: u64) -> [u8; NOTE_BYTES] {
    let body = u128::from(disk.0) | u128::from(flush_count) << 32;
    (body | u128::from(xxh3_64(&body.to_le_bytes())) << 96).to_le_bytes()
}

fn decode(bytes: &[u8; NOTE_BYTES]) -> Option<(DiskId, u64)> {
    let note = u128::from_le_bytes(*bytes);
    let (disk, flush_count) = (DiskId(note as u32), (note >> 32) as u64);
    (encode(disk, flush_count) == *bytes).then_some((disk, flush_count))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_disk_keeps_its_note_across_restarts_and_a_torn_one_is_not_believed() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("notes");
        for (disk, flush_count) in [(7, 1), (8, 2), (7, 3)] {
            FlushNotes::open(&path).write(DiskId(disk), flush_count);
        }
        assert_eq!(FlushNotes::open(&path).read(), [(DiskId(7), 3), (DiskId(8), 2)]);

        File::options().write(true).open(&path).unwrap().write_all_at(&[9], 5).unwrap();
        assert_eq!(FlushNotes::open(&path).read(), [(DiskId(8), 2)]);
    }
}
