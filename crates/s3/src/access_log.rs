//! One line of JSON for each request.

use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cairn_traffic::Record;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_appender::rolling::{self, InitError, Rotation};

/// Some seconds of a busy node's requests.
const QUEUE_LINES: usize = 32_768;

/// Lines are written by a thread of their own, so a slow or full disk costs lines and not service.
pub struct AccessLog {
    queue: NonBlocking,
    unwritten_lines: Arc<AtomicU64>,
    _thread: WorkerGuard,
}

/// Takes a line at each write, and counts those for which the disk has no room.
struct Lines<W> {
    file: W,
    unwritten: Arc<AtomicU64>,
    /// Whether the file ends with a part of a line, which must not spoil the next.
    is_torn: bool,
}

impl<W: Write> Write for Lines<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.is_torn = self.is_torn && self.file.write_all(b"\n").is_err();
        let written = if self.is_torn { 0 } else { self.file.write(line).unwrap_or(0) };
        if written < line.len() {
            self.unwritten.fetch_add(1, Relaxed);
            self.is_torn |= written > 0;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl AccessLog {
    /// Writes a file for each hour in `folder`, and keeps the last `files` of them.
    pub fn open(folder: &Path, node: &str, files: NonZeroUsize) -> Result<Self, InitError> {
        let names = rolling::Builder::new()
            .filename_prefix(format!("{node}.access"))
            .filename_suffix("jsonl");
        let files = names.rotation(Rotation::HOURLY).max_log_files(files.get()).build(folder)?;
        let queue = NonBlockingBuilder::default().buffered_lines_limit(QUEUE_LINES);
        let unwritten_lines = Arc::<AtomicU64>::default();
        let lines = Lines { file: files, unwritten: unwritten_lines.clone(), is_torn: false };
        let (queue, _thread) = queue.thread_name("access-log").finish(lines);
        Ok(Self { queue, unwritten_lines, _thread })
    }

    /// Gives how many lines have found the queue or the disk full so far.
    pub fn write(&self, record: &Record) -> u64 {
        let mut bytes = serde_json::to_vec(record).expect("plain data always encodes");
        bytes.push(b'\n');
        self.queue.clone().write_all(&bytes).expect("a full queue drops the line");
        self.queue.error_counter().dropped_lines() as u64 + self.unwritten_lines.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_that_find_the_disk_full_are_counted_and_spoil_no_later_one() {
        let (mut room, mut freed) = ([0; 6], [0; 6]);
        let mut lines = Lines { file: &mut room[..], unwritten: Arc::default(), is_torn: false };
        for line in ["one\n", "two\n", "three\n"] {
            lines.write_all(line.as_bytes()).unwrap();
        }
        lines.file = &mut freed;
        lines.write_all(b"four\n").unwrap();
        assert_eq!(lines.unwritten.load(Relaxed), 2);
        assert_eq!([room, freed].concat(), b"one\ntw\nfour\n");
    }
}
