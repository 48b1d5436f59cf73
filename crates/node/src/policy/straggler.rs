//! How long a write waits for a replica that its quorum does not need.
//!
//! Giving up on a straggler is expensive: it is recorded as behind, and must then catch up. When
//! everything is slow that only adds to the load, so the waits grow with those of the others.

use std::time::Duration;

use super::tuning::{BODY_SPREAD, STRAGGLER_SHARE};
use crate::{Config, Instant};

/// For the wait that begins when a quorum has a version.
pub struct StragglerDeadlines {
    /// For a replica that is known to be slow or silent.
    pub suspect: Instant,
    /// For any other.
    pub healthy: Instant,
    /// For recording it as behind.
    pub record: Instant,
}

impl StragglerDeadlines {
    /// The rest get as long again as the quorum took. Nothing is later than `deadline`.
    pub fn new(
        config: &Config,
        quorum_took: Duration,
        backlog_wait: Duration,
        now: Instant,
        deadline: Instant,
    ) -> Self {
        let limit = config.behind_after;
        let from = now + quorum_took.min(2 * limit) + backlog_wait * 2;
        let record = deadline.min(from + limit + config.quorum_timeout / 5);
        Self { suspect: record.min(from + limit / 4), healthy: record.min(from + limit), record }
    }

    /// Gives a healthy replica longer for a streamed body. Each hard disk writes that when it has the
    /// time, so they finish far apart. Where the quorum was quick, as on flash, little is added.
    pub fn allow_for_body(&mut self, config: &Config, quorum_took: Duration, deadline: Instant) {
        let more = (quorum_took.min(config.behind_after) * BODY_SPREAD).min(deadline - self.record);
        (self.healthy, self.record) = (self.healthy + more, self.record + more);
    }
}

/// The share of a streamed put's time that stragglers may take. Dropping one the moment it lagged
/// would be no good, as one of three always lags.
pub struct StreamAllowance {
    began: Instant,
    spent: Duration,
}

impl StreamAllowance {
    /// For a stream that begins `now`.
    pub fn new(now: Instant) -> Self {
        Self { began: now, spent: Duration::ZERO }
    }

    /// Counts a wait against it.
    pub fn spend(&mut self, waited: Duration) {
        self.spent += waited;
    }

    /// How long to wait now, after so many `windows`. `others` is the tail latency of a window at
    /// the other replicas: on hard disks it queues behind other streams, and each has its own.
    pub fn next_wait(
        &self,
        config: &Config,
        is_suspect: bool,
        others: Duration,
        windows: u64,
        now: Instant,
    ) -> Duration {
        let at_once = match config.behind_after {
            limit if is_suspect => limit / 4,
            limit => limit + (others * 2).min(limit * 4),
        };
        let elapsed = now - self.began;
        let per_window = elapsed.saturating_sub(self.spent) / windows as u32;
        let left = (at_once + elapsed.mul_f64(STRAGGLER_SHARE)).saturating_sub(self.spent);
        left.min(at_once * 2 + per_window * 4)
    }
}
