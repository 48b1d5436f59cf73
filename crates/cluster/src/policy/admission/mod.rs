//! Admission control: refusing new requests before they cost anything, but only in an overload.
//!
//! Whether processors, disks or the network run short, the sign is the same: requests [queue] for
//! their quorums. A backlog first makes background copies yield. Only when the [detector] finds a
//! queue overloaded is load shed: the queue is then limited to what the recent throughput gets
//! through in good time (Little's law).

mod detector;
mod queue;

use std::time::Duration;

use self::detector::Phase;
use self::queue::RequestQueue;
use super::Budget;
use super::tuning::LONG_BODY_SHARE;
use crate::{Config, Instant};

/// A node's two queues. Every request begins with a quorum read, and a write goes on to commit.
pub(crate) struct AdmissionControl {
    pub reads: RequestQueue,
    pub commits: RequestQueue,
}

impl AdmissionControl {
    pub fn new() -> Self {
        Self { reads: RequestQueue::new(Phase::Read), commits: RequestQueue::new(Phase::Commit) }
    }

    /// Whether to begin a request. Trouble with writing alone never keeps reads out.
    pub fn admits(&self, writes: bool, now: impl Fn() -> Instant) -> bool {
        self.reads.has_room(&now) && (!writes || self.commits.has_room(&now))
    }

    /// Whether to begin a body of several windows.
    ///
    /// Later windows are in neither queue, and wait behind all that is. So an overloaded cluster
    /// that went on beginning long bodies would finish none, and be busy with them long afterwards.
    pub fn admits_long_body(&self, bodies: &Budget, now: Instant) -> bool {
        bodies.used() <= bodies.limit() / LONG_BODY_SHARE || !self.is_shedding(now)
    }

    pub fn is_shedding(&self, now: Instant) -> bool {
        self.reads.is_shedding(now) || self.commits.is_shedding(now)
    }

    /// Whether load is being shed and nothing is answered. When that ends, many may find room.
    pub fn has_stalled(&self, now: Instant) -> bool {
        self.reads.has_stalled(now) || self.commits.has_stalled(now)
    }

    /// How long a commit of `bytes` may take. One that is given up in a queue is written all the
    /// same, and then again when its client retries. So in a long queue it is waited for longer.
    pub fn commit_timeout(&self, config: &Config, bytes: u64) -> Duration {
        config.copy_timeout(bytes) + config.quorum_timeout * u32::from(self.commits.is_long())
    }
}

#[cfg(test)]
mod tests;
