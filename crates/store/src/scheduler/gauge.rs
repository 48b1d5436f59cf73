//! Telling a disk that seeks from one that does not, by how it behaves.
//!
//! Latency cannot tell: a deep queue makes flash slow too. But a hard disk does one thing at a time,
//! so however much it is given, a read that needs a seek completes milliseconds after whatever
//! completed before it. Writes are no evidence, as a cache hides their seeks.

use std::time::Duration;

/// No hard disk seeks this fast, and no flash leaves such pauses while it has work.
const SHORTEST_SEEK: Duration = Duration::from_millis(2);
/// About what a hard disk manages, in the middle of its platters.
const BYTES_PER_MICROSECOND: u64 = 200;
/// Of the last 16 reads, so many must be slow to begin ordering requests, and so few to stop.
const SLOW_TO_BEGIN: u32 = 12;
const SLOW_TO_STOP: u32 = 6;

/// How long a hard disk takes over `bytes`, once its head is there.
pub fn transfer_time(bytes: u64) -> Duration {
    Duration::from_micros(bytes / BYTES_PER_MICROSECOND)
}

#[derive(Default)]
pub struct Gauge {
    in_flight: usize,
    /// When the device last completed something, or was woken from idleness.
    working_since: Duration,
    /// A bit for each recent read, set if it was slow.
    history: u16,
    seeks: bool,
}

impl Gauge {
    pub fn seeks(&self) -> bool {
        self.seeks
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    pub fn submitted(&mut self, now: Duration) {
        if self.is_idle() {
            self.working_since = now;
        }
        self.in_flight += 1;
    }

    /// `read_bytes` is zero for anything but a successful read.
    pub fn completed(&mut self, read_bytes: u64, now: Duration) {
        self.in_flight -= 1;
        let took = now.saturating_sub(std::mem::replace(&mut self.working_since, now));
        if read_bytes > 0 {
            let slow = took > SHORTEST_SEEK + transfer_time(read_bytes) / 2;
            self.history = self.history << 1 | u16::from(slow);
            let needed = if self.seeks { SLOW_TO_STOP + 1 } else { SLOW_TO_BEGIN };
            self.seeks = self.history.count_ones() >= needed;
        }
    }
}
