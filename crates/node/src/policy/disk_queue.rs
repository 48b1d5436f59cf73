//! Refusing work for a disk that is not getting through it.
//!
//! A call that waits for a disk also takes up room on the connection that it came by, which the
//! node's other disks share. So a disk that is merely busy may have a long queue, but one that has
//! stalled is allowed only a short one.

use super::tuning::{CALL_OVERHEAD_BYTES, STALLED_QUEUE_SHARE};
use super::{Budget, Share, StallClock};
use crate::{Config, Instant};

/// The calls that wait for one disk.
pub struct DiskQueue {
    waiting: Budget,
    /// Progress is a short queue, or a write that was finished in good time.
    stall: StallClock,
}

impl DiskQueue {
    /// An empty one.
    pub fn new(config: &Config) -> Self {
        Self { waiting: Budget::new(config.disk_queue_bytes), stall: StallClock::new(config) }
    }

    /// The size of all that is in it.
    pub fn waiting_bytes(&self) -> u64 {
        self.waiting.used()
    }

    /// A place in the queue, unless it is full.
    pub fn enter(&self, payload_bytes: u64, now: Instant) -> Option<Share> {
        if self.waiting.used() < self.short_bytes() {
            self.progressed(now);
        } else if self.stall.has_stalled(now) {
            return None;
        }
        self.waiting.take(CALL_OVERHEAD_BYTES + payload_bytes)
    }

    /// Notes a finished write, which shows progress unless it took too long.
    pub fn wrote(&self, is_large: bool, began: Instant, now: Instant) {
        // A large write waits for all before it. A disk is only busy if it gets through a short
        // queue's worth of them in the time that makes a stall. Small ones share a flush.
        let short_queues =
            if is_large { self.waiting.used() / self.short_bytes().max(1) } else { 1 };
        if now - began <= self.stall.threshold * short_queues.max(1) as u32 {
            self.progressed(now);
        }
    }

    fn short_bytes(&self) -> u64 {
        self.waiting.limit() / STALLED_QUEUE_SHARE
    }

    fn progressed(&self, now: Instant) {
        self.stall.progressed(now, self.stall.threshold / 100);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_disk_with_a_long_queue_has_stalled_only_if_it_gets_through_little_of_it() {
        let at = |seconds| Instant(Duration::from_secs(seconds));
        for (is_large, took, has_stalled) in [(true, 2, false), (true, 10, true), (false, 2, true)]
        {
            let queue = DiskQueue::new(&Config::default());
            let _waiting = queue.enter(64 << 20, at(0)).unwrap();
            queue.wrote(is_large, at(0), at(took));
            assert_eq!(queue.enter(0, at(took)).is_none(), has_stalled);
        }
    }
}
