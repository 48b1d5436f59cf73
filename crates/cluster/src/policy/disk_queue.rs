//! Refusing work for a disk that is not getting through it.
//!
//! A call that waits for a disk also takes up room on the connection that it came by, which the
//! node's other disks share. So a disk that is merely busy may have a long queue, but one that has
//! stalled is allowed only a short one.

use std::time::Duration;

use super::tuning::{CALL_OVERHEAD_BYTES, STALLED_QUEUE_SHARE};
use super::{Budget, Share, StallClock};
use crate::{Config, Instant};

/// The calls that wait for one disk.
pub(crate) struct DiskQueue {
    waiting: Budget,
    max_stall: Duration,
    /// Progress is a short queue, or a write that was finished in good time.
    stall: StallClock,
}

impl DiskQueue {
    pub fn new(config: &Config) -> Self {
        let waiting = Budget::new(config.disk_queue_bytes);
        Self { waiting, max_stall: config.quorum_timeout / 5, stall: StallClock::default() }
    }

    pub fn waiting_bytes(&self) -> u64 {
        self.waiting.used()
    }

    /// A place in the queue, unless it is full.
    pub fn enter(&self, payload_bytes: u64, now: Instant) -> Option<Share> {
        if self.waiting.used() < self.waiting.limit() / STALLED_QUEUE_SHARE {
            self.progressed(now);
        } else if self.stall.elapsed(now) > self.max_stall {
            return None;
        }
        self.waiting.take(CALL_OVERHEAD_BYTES + payload_bytes)
    }

    pub fn wrote(&self, began: Instant, now: Instant) {
        if now - began <= self.max_stall {
            self.progressed(now);
        }
    }

    fn progressed(&self, now: Instant) {
        self.stall.progressed(now, self.max_stall / 100);
    }
}
