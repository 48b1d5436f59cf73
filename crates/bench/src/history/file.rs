//! Histories on disk: one operation a line, as JSON, with times in nanoseconds of Unix time.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::Operation;

/// Reads a history that `cairn bench` or `cairn verify` recorded.
pub fn read(path: &Path) -> Result<Vec<Operation>> {
    let context = || format!("cannot read the history {}", path.display());
    let file = BufReader::new(File::open(path).with_context(context)?);
    let operations = serde_json::Deserializer::from_reader(file).into_iter();
    operations.collect::<Result<_, _>>().with_context(context)
}

/// Unix time that never goes back, so that a history can be laid beside the servers' logs.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
    origin_nanos: u64,
}

impl Clock {
    pub fn start() -> Self {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { origin: Instant::now(), origin_nanos: unix.as_nanos() as u64 }
    }

    pub fn nanos(self, at: Instant) -> u64 {
        self.origin_nanos + (at - self.origin).as_nanos() as u64
    }
}

/// Appends operations to a file, from any thread.
pub(crate) struct Recorder {
    path: PathBuf,
    /// After an error nothing more is written, as a history with holes proves nothing.
    file: Mutex<std::io::Result<BufWriter<File>>>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).map(|file| BufWriter::with_capacity(1 << 20, file));
        let recorder = Self { path: path.to_owned(), file: Mutex::new(file) };
        recorder.flush().map(|()| recorder)
    }

    pub fn record(&self, operation: &Operation) {
        let mut line = serde_json::to_vec(operation).expect("an operation is plain data");
        line.push(b'\n');
        self.write(|file| file.write_all(&line));
    }

    /// Writes out what is buffered, and reports any error so far.
    pub fn flush(&self) -> Result<()> {
        self.write(Write::flush);
        match &*self.file.lock() {
            Ok(_) => Ok(()),
            Err(error) => {
                anyhow::bail!("cannot write the history {}: {error}", self.path.display())
            }
        }
    }

    fn write(&self, write: impl FnOnce(&mut BufWriter<File>) -> std::io::Result<()>) {
        let mut file = self.file.lock();
        if let Ok(Err(error)) = file.as_mut().map(write) {
            *file = Err(error);
        }
    }
}
