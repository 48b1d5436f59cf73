//! A stall is a time in which a queue has work and makes no progress with it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::Instant;

/// The time since a queue last made progress.
#[derive(Default)]
pub(crate) struct StallClock {
    progressed_at_us: AtomicU64,
}

impl StallClock {
    pub fn elapsed(&self, now: Instant) -> Duration {
        now - Instant(Duration::from_micros(self.progressed_at_us.load(Relaxed)))
    }

    /// Notes progress, but only once in each `period`, so that all threads can keep their copies
    /// of the clock. The one caller who restarts it is told what it had come to.
    pub fn progressed(&self, now: Instant, period: Duration) -> Option<Duration> {
        let since = |at_us| now - Instant(Duration::from_micros(at_us));
        let restart = |at_us| (since(at_us) >= period).then_some(now.0.as_micros() as u64);
        self.progressed_at_us.fetch_update(Relaxed, Relaxed, restart).ok().map(since)
    }
}
