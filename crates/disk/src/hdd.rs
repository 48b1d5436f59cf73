//! The `hdd` timing profile, with no clock: whoever drives it supplies real or simulated time.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Command, Io, Priority};

const SEEK: Duration = Duration::from_millis(7);
const FLUSH: Duration = Duration::from_millis(8);
/// 200 MB/s.
const NANOS_PER_BYTE: u64 = 5;

/// While both kinds wait, foreground requests get this many times the disk time of the others.
const FOREGROUND_WEIGHT: u32 = 7;
/// For how long a sequential run may overtake older requests to spare a seek.
const LONGEST_RUN: Duration = SEEK;
/// How far down a queue to look for the request that continues a run.
const LOOKAHEAD: usize = 32;

/// Where a disk's time goes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DiskTime {
    /// Moving the head.
    pub seek: Duration,
    /// Reading and writing.
    pub transfer: Duration,
    /// Flushing.
    pub flush: Duration,
}

impl DiskTime {
    /// All three together.
    pub fn total(&self) -> Duration {
        self.seek + self.transfer + self.flush
    }
}

impl std::ops::AddAssign for DiskTime {
    fn add_assign(&mut self, other: Self) {
        self.seek += other.seek;
        self.transfer += other.transfer;
        self.flush += other.flush;
    }
}

/// The time that a disk has spent, by whom it worked for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage {
    /// On requests that a client waited for.
    pub foreground: DiskTime,
    /// On housekeeping.
    pub background: DiskTime,
}

/// The head of a hard disk, which prices each request by where the last one ended.
#[derive(Debug, Clone, Copy, Default)]
pub struct Head {
    offset: u64,
}

impl Head {
    /// How long `command` takes if it is served next. A flush leaves the head where it is.
    pub fn serve(&mut self, command: &Command) -> DiskTime {
        let mut time = DiskTime::default();
        if let Some(span) = command.span() {
            time.seek = if span.start == self.offset { Duration::ZERO } else { SEEK };
            time.transfer = Duration::from_nanos((span.end - span.start) * NANOS_PER_BYTE);
            self.offset = span.end;
        } else if matches!(command, Command::Flush) {
            time.flush = FLUSH;
        }
        time
    }
}

/// A hard disk and its queue. It serves one request at a time, each with a `T` of the caller's.
///
/// A [`Command::Yield`] takes no disk time, so it need not be queued.
#[derive(Debug, Clone)]
pub struct Hdd<T> {
    head: Head,
    foreground: VecDeque<(Io, T)>,
    background: VecDeque<(Io, T)>,
    /// How much foreground work must be served before background work may overtake it.
    background_debt: Duration,
    /// How long the head has gone without a seek.
    run: Duration,
    usage: Usage,
}

impl<T> Default for Hdd<T> {
    fn default() -> Self {
        Self {
            head: Head::default(),
            foreground: VecDeque::new(),
            background: VecDeque::new(),
            background_debt: Duration::ZERO,
            run: Duration::ZERO,
            usage: Usage::default(),
        }
    }
}

impl<T> Hdd<T> {
    /// Queues `io`.
    pub fn push(&mut self, io: Io, tag: T) {
        match io.priority {
            Priority::Foreground | Priority::Bulk => self.foreground.push_back((io, tag)),
            Priority::Background => self.background.push_back((io, tag)),
        }
    }

    /// The request to serve next and how long it takes. Call when the last one's time is up.
    pub fn pop(&mut self) -> Option<(Io, T, Duration)> {
        let background_is_due = self.background_debt.is_zero() && !self.background.is_empty();
        let queue = if background_is_due || self.foreground.is_empty() {
            &mut self.background
        } else {
            &mut self.foreground
        };
        let continues = |(io, _): &(Io, T)| {
            self.run < LONGEST_RUN
                && io.command.span().is_some_and(|span| span.start == self.head.offset)
        };
        let next = queue.iter().take(LOOKAHEAD).position(continues).unwrap_or(0);
        let (io, tag) = queue.remove(next)?;

        let time = self.head.serve(&io.command);
        self.run = if time.seek.is_zero() { self.run + time.transfer } else { time.transfer };
        match io.priority {
            Priority::Foreground | Priority::Bulk => {
                self.usage.foreground += time;
                self.background_debt = self.background_debt.saturating_sub(time.total());
            }
            Priority::Background => {
                self.usage.background += time;
                self.background_debt = time.total() * FOREGROUND_WEIGHT;
            }
        }
        Some((io, tag, time.total()))
    }

    /// The time of every request popped so far.
    pub fn usage(&self) -> Usage {
        self.usage
    }
}
