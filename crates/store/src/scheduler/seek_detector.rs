//! Telling a disk that seeks from one that does not, by how it behaves.
//!
//! Latency cannot tell: a deep queue makes flash slow too. But a hard disk does one thing at a
//! time, so however much it is given, a read that needs a seek completes milliseconds after
//! whatever completed before it. Writes are no evidence, as a cache hides their seeks.

use std::time::Duration;

use crate::tuning::{BYTES_PER_MICROSECOND, COUNT_TO_BEGIN, COUNTS, QUICK_WEIGHT, SHORTEST_SEEK};

/// How long a hard disk takes over `bytes`, once its head is there.
pub fn transfer_time(bytes: u64) -> Duration {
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
    pub rotational: bool,
    /// What slow reads have lately taken beyond their transfer.
    seek_time: Duration,
    /// What the requests in flight should take in all, from `working_since` on.
    due_in: Duration,
}

impl Default for SeekDetector {
    /// Undecided, so that a hard disk shows itself in four reads rather than under a long queue.
    fn default() -> Self {
        let (in_flight, working_since, seeks, due_in) = Default::default();
        Self {
            in_flight,
            working_since,
            count: COUNT_TO_BEGIN - 4,
            seeks,
            rotational: false,
            seek_time: 4 * SHORTEST_SEEK,
            due_in,
        }
    }
}

impl SeekDetector {
    pub fn seeks(&self) -> bool {
        self.rotational || self.seeks
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    /// What so many seeks or flushes, and so many bytes, should take.
    pub fn price(&self, seeks: usize, bytes: u64) -> Duration {
        self.seek_time * seeks as u32 + transfer_time(bytes)
    }

    /// How much longer the requests in flight should take. If they are overdue, as long again.
    pub fn remaining(&self, now: Duration) -> Duration {
        if self.is_idle() { Duration::ZERO } else { now.abs_diff(self.working_since + self.due_in) }
    }

    pub fn submitted(&mut self, price: Duration, now: Duration) {
        if self.is_idle() {
            (self.working_since, self.due_in) = (now, Duration::ZERO);
        }
        self.due_in += price;
        self.in_flight += 1;
    }

    /// `read_bytes` is zero for anything but a successful read.
    pub fn completed(&mut self, read_bytes: u64, now: Duration) {
        self.in_flight -= 1;
        let took = now.saturating_sub(std::mem::replace(&mut self.working_since, now));
        self.due_in = self.due_in.saturating_sub(took);
        if read_bytes > 0 {
            // In between lie long reads that needed no seek, which say nothing.
            let slow = took > SHORTEST_SEEK + transfer_time(read_bytes) / 2;
            if slow {
                let seek_time = took.saturating_sub(transfer_time(read_bytes));
                self.seek_time = (self.seek_time * 7 + seek_time) / 8;
            }
            let evidence = if took < SHORTEST_SEEK { -QUICK_WEIGHT } else { i32::from(slow) };
            self.count = (self.count + evidence).clamp(*COUNTS.start(), *COUNTS.end());
            self.seeks = self.count >= if self.seeks { 1 } else { COUNT_TO_BEGIN };
        }
    }
}
