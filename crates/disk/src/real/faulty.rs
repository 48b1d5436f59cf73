//! The fault layer for real files.
//!
//! A process cannot act at the moment of its SIGKILL, so the power cut is staged beforehand. The
//! fate of each write is drawn when it arrives, and only what would survive goes to the file. The
//! whole write waits in memory, where reads find it, until a flush makes the file complete. At
//! every instant, the file is a state that a power cut could have left.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::seq::SliceRandom;

use super::control::ControlFile;
use super::file::DiskFile;
use super::{Profile, SECTOR_BYTES};
use crate::crash::{Crash, Fate};
use crate::faults::{Fault, Placement};
use crate::{Command, Image, IoError};

/// A slowed request counts as having taken at least this, though memory may have served it.
const LEAST_SERVICE_TIME: Duration = Duration::from_micros(100);

pub(super) struct FaultyFile {
    file: Arc<DiskFile>,
    control: Arc<ControlFile>,
    profile: Profile,
    /// Held for as long as the file is being changed.
    staged: Mutex<StagedCrash>,
    /// The writes since the last flush. Changed only under `staged`; reads need not wait for that.
    cache: Mutex<Image>,
}

struct StagedCrash {
    crash: Crash,
    /// How many writes it is aimed at. That is a guess from the past, which recalls bursts a while.
    expected_writes: usize,
    writes: usize,
    /// Where the file lacks something that the cache has.
    withheld: Vec<Range<u64>>,
}

impl StagedCrash {
    fn new(expected_writes: usize) -> Self {
        let crash = Crash::draw(&mut rand::rng(), expected_writes);
        Self { crash, expected_writes, writes: 0, withheld: Vec::new() }
    }
}

impl FaultyFile {
    pub fn new(file: Arc<DiskFile>, control: Arc<ControlFile>, profile: Profile) -> Self {
        let staged = Mutex::new(StagedCrash::new(4));
        Self { file, control, profile, staged, cache: Mutex::default() }
    }

    pub fn execute(&self, command: &Command) -> Result<Bytes, IoError> {
        self.file.check(command)?;
        let (control, started) = (self.control.current(), Instant::now());
        let size_bytes = self.file.size_bytes();
        let fault = control.faults.draw(&mut rand::rng(), command, size_bytes, SECTOR_BYTES);
        let result = match command {
            Command::Yield(_) => return self.file.execute(command),
            _ if fault == Some(Fault::Refused) => Ok(Bytes::new()),
            Command::Read { offset, len } => self.read(*offset, *len, fault),
            Command::Write { offset, data } => {
                self.write(*offset, data.clone(), fault).map(|()| Bytes::new())
            }
            Command::Flush | Command::FlushFlash => self.flush(fault).map(|()| Bytes::new()),
        };
        // A timing profile slows its own clock instead.
        if self.profile == Profile::Native {
            let took = started.elapsed().max(LEAST_SERVICE_TIME);
            self.control.stretch(took, control.slowdown);
        }
        fault.and_then(Fault::error).map_or(Ok(result?), Err)
    }

    fn read(&self, offset: u64, len: usize, fault: Option<Fault>) -> io::Result<Bytes> {
        // The cache first: whatever has already left it is whole in the file.
        let cached = self.cache.lock().excerpt(offset..offset + len as u64);
        let mut buffer = self.file.read(offset, len)?;
        cached.lay_over(offset, &mut buffer);
        if let Some(fault) = fault {
            fault.corrupt(&mut buffer);
        }
        Ok(buffer.freeze())
    }

    fn write(&self, offset: u64, data: Bytes, fault: Option<Fault>) -> io::Result<()> {
        let rng = &mut rand::rng();
        let Placement { offset, data, fate } = Placement::of(rng, offset, data, fault);
        let mut staged = self.staged.lock();
        let accepted = fate.parts(rng, offset, &data, SECTOR_BYTES);
        accepted.for_each(|(offset, part)| self.cache.lock().write(offset, part));

        let span = offset..offset + data.len() as u64;
        let fate =
            if fate == Fate::Kept { staged.crash.fate(rng, staged.writes) } else { Fate::Dropped };
        staged.writes += 1;
        if fate == Fate::Kept {
            return self.file.write(offset, &data);
        }
        staged.withheld.push(span.clone());
        let mut landed = Image::default();
        fate.parts(rng, offset, &data, SECTOR_BYTES).for_each(|(at, part)| landed.write(at, part));
        self.patch(span, &landed)
    }

    fn flush(&self, fault: Option<Fault>) -> io::Result<()> {
        // A disk spends most of its time flushing, so that is when most kills come. This first
        // flush keeps the staged crash in place for a fair share of that time.
        self.file.flush()?;
        let mut staged = self.staged.lock();
        if fault.is_none() {
            staged.withheld.shuffle(&mut rand::rng());
            for span in &staged.withheld {
                let cached = self.cache.lock().excerpt(span.clone());
                self.patch(span.clone(), &cached)?;
            }
        }
        *self.cache.lock() = Image::default();
        *staged = StagedCrash::new(staged.writes.max(staged.expected_writes * 3 / 4));
        drop(staged);
        self.file.flush()
    }

    /// Writes what `parts` has within `span`. Direct I/O has no writes of less than a sector.
    fn patch(&self, span: Range<u64>, parts: &Image) -> io::Result<()> {
        if parts.written().len() == 0 {
            return Ok(());
        }
        let mut buffer = self.file.read(span.start, (span.end - span.start) as usize)?;
        parts.lay_over(span.start, &mut buffer);
        self.file.write(span.start, &buffer.freeze())
    }
}
