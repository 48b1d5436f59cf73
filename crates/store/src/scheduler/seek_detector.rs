//! Telling a disk that seeks from one that does not, by how it behaves.
//!
//! Latency cannot tell: a deep queue makes flash slow too. But a hard disk does one thing at a
//! time, so however much it is given, a read that needs a seek completes milliseconds after
//! whatever completed before it. Writes are no evidence, as a cache hides their seeks.

use std::time::Duration;

use crate::tuning::{BYTES_PER_MICROSECOND, COUNT_TO_BEGIN, COUNTS, QUICK_WEIGHT, SHORTEST_SEEK};

/// How long a hard disk takes over `bytes`, once its head is there.
fn transfer_time(bytes: u64) -> Duration {
    Duration::from_micros(bytes / BYTES_PER_MICROSECOND)
}

pub struct SeekDetector {
    in_flight: usize,
    /// When the device last completed something, or was woken from idleness.
    working_since: Duration,
    /// The evidence that it seeks.
    count: i32,
    seeks: bool,
    /// It has been told that the device seeks. Reads that lie close together cannot show that, as
    /// the drive answers many of them from its buffer.
    rotational: bool,
}

impl SeekDetector {
    /// Undecided, so that a hard disk shows itself in four reads rather than under a long queue.
    pub fn new(rotational: bool) -> Self {
        let (in_flight, working_since, seeks) = Default::default();
        Self { in_flight, working_since, count: COUNT_TO_BEGIN - 4, seeks, rotational }
    }

    /// The device says that it rotates. So do many virtual ones, which a few reads then give away.
    pub fn presume_seeks(&mut self) {
        (self.count, self.seeks) = (*COUNTS.end(), true);
    }

    pub fn seeks(&self) -> bool {
        self.rotational || self.seeks
    }

    pub fn submitted(&mut self, now: Duration) {
        if self.in_flight == 0 {
            self.working_since = now;
        }
        self.in_flight += 1;
    }

    /// `read_bytes` is zero for anything but a successful read.
    pub fn completed(&mut self, read_bytes: u64, now: Duration) {
        self.in_flight -= 1;
        let took = now.saturating_sub(std::mem::replace(&mut self.working_since, now));
        if read_bytes > 0 {
            // In between lie long reads that needed no seek, which say nothing.
            let slow = took > SHORTEST_SEEK + transfer_time(read_bytes) / 2;
            let evidence = if took < SHORTEST_SEEK { -QUICK_WEIGHT } else { i32::from(slow) };
            self.count = (self.count + evidence).clamp(*COUNTS.start(), *COUNTS.end());
            self.seeks = self.count >= if self.seeks { 1 } else { COUNT_TO_BEGIN };
        }
    }
}
