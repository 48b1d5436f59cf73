//! Refusing work for a disk that is not getting through it.
//!
//! A call that waits for a disk also takes up room on the connection that it came by, which the
//! node's other disks share. So a disk that is merely busy may have a long queue, but one that has
//! stalled is allowed only a short one.

use super::tuning::{CALL_OVERHEAD_BYTES, STALLED_QUEUE_SHARE};
use super::{Budget, Share, StallClock};
use crate::{Config, Instant};

/// The calls that wait for one disk.
pub(crate) struct DiskQueue {
    waiting: Budget,
    /// Progress is a short queue, or a write that was finished in good time.
    stall: StallClock,
}

impl DiskQueue {
    pub fn new(config: &Config) -> Self {
        Self { waiting: Budget::new(config.disk_queue_bytes), stall: StallClock::new(config) }
    }

    pub fn waiting_bytes(&self) -> u64 {
        self.waiting.used()
    }

    /// A place in the queue, unless it is full.
    pub fn enter(&self, payload_bytes: u64, now: Instant) -> Option<Share> {
        if self.waiting.used() < self.waiting.limit() / STALLED_QUEUE_SHARE {
            self.progressed(now);
        } else if self.stall.has_stalled(now) {
            return None;
        }
        self.waiting.take(CALL_OVERHEAD_BYTES + payload_bytes)
    }

    pub fn wrote(&self, began: Instant, now: Instant) {
        if now - began <= self.stall.threshold {
            self.progressed(now);
        }
    }

    fn progressed(&self, now: Instant) {
        self.stall.progressed(now, self.stall.threshold / 100);
    }
}
