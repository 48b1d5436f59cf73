//! A queue has stalled if it has work, and has made no progress with it for a fifth of the time that
//! a request may wait for its quorum. Less would be reached between two batches of a busy hard disk.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::{Config, Instant};

/// The time since a queue last made progress.
#[derive(Default)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct StallClock {
    pub threshold: Duration,
    progressed_at_us: AtomicU64,
}

impl StallClock {
    /// A stall is a fifth of the quorum's timeout.
    pub fn new(config: &Config) -> Self {
        Self { threshold: config.quorum_timeout / 5, progressed_at_us: 0.into() }
    }

    /// Whether the silence has passed the threshold.
    pub fn has_stalled(&self, now: Instant) -> bool {
        self.silence(now) > self.threshold
    }

    /// How long ago the last progress was.
    pub fn silence(&self, now: Instant) -> Duration {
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
