//! Refusing work for a disk that is not getting through it.
//!
//! A call that waits for a disk also takes up room on the connection that it came by, which the
//! node's other disks share. So a disk that is merely busy may have a long queue, but one that has
//! stalled is allowed only a short one.

use std::time::Duration;

use parking_lot::Mutex;

use crate::message::Refusal;
use crate::policy::{Budget, Share};
use crate::{Config, Instant};

/// What a call weighs beside its payload.
const CALL_BYTES: u64 = 16 * 1024;

/// A stalled disk is allowed one part in this many of the usual queue.
const STALLED_SHARE: u64 = 8;

pub(crate) struct DiskQueue {
    waiting: Budget,
    stalled_bytes: u64,
    stall: Duration,
    /// When the disk last had a short queue, or finished a write in good time. Only consulted
    /// under a long queue, so losing a race for it costs nothing.
    prompt_at: Mutex<Instant>,
}

impl DiskQueue {
    pub fn new(config: &Config) -> Self {
        Self {
            waiting: Budget::new(config.disk_queue_bytes),
            stalled_bytes: config.disk_queue_bytes / STALLED_SHARE,
            stall: config.quorum_timeout / 5,
            prompt_at: Mutex::default(),
        }
    }

    pub fn enter(&self, payload_bytes: u64, now: Instant) -> Result<Share, Refusal> {
        if self.waiting.used() < self.stalled_bytes {
            self.note_prompt(now);
        } else if now - *self.prompt_at.lock() > self.stall {
            return Err(Refusal::Busy);
        }
        self.waiting.take(CALL_BYTES + payload_bytes).ok_or(Refusal::Busy)
    }

    pub fn wrote(&self, began: Instant, now: Instant) {
        if now - began <= self.stall {
            self.note_prompt(now);
        }
    }

    fn note_prompt(&self, now: Instant) {
        if let Some(mut prompt_at) = self.prompt_at.try_lock() {
            *prompt_at = now;
        }
    }
}
