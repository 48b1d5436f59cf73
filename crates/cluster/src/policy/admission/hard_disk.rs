//! Shedding load at a hard disk, which is overloaded long before a node's queues are.
//!
//! A few dozen large requests are seconds of its work. Once they time out, their work is done in vain
//! and then asked for again, which keeps the overload going. So a disk whose waits near the timeout
//! begins only as much as keeps it busy, and finishes all that it has begun.

use std::time::Duration;

use parking_lot::Mutex;

use crate::{Config, Instant};

/// What a client's call has a disk do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Work {
    /// The read that a get's first byte waits for.
    FirstRead,
    /// That of a later window.
    LaterRead,
    /// A window of a large put.
    Write,
}

/// The work that clients wait for at one hard disk.
pub(crate) struct DiskLoad {
    timeout: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By [`Work`].
    queued: [u64; 3],
    sheds_until: Option<Instant>,
}

/// Counts toward a [`DiskLoad`] until it is dropped.
pub(crate) struct Queued<'a> {
    load: &'a DiskLoad,
    work: Work,
    count: u64,
    since: Instant,
}

impl DiskLoad {
    pub fn new(config: &Config) -> Self {
        Self { timeout: config.quorum_timeout, state: Mutex::default() }
    }

    pub fn enter(&self, work: Work, count: u64, now: Instant) -> Queued<'_> {
        self.state.lock().queued[work as usize] += count;
        Queued { load: self, work, count, since: now }
    }

    /// Whether to begin a request that will bring such `work`.
    pub fn admits(&self, work: Work, now: Instant) -> bool {
        let mut state = self.state.lock();
        let refuses = state.sheds_until.is_some_and(|until| now < until) && !state.has_room(work);
        if refuses {
            state.sheds_until = Some(now + kms("hold", 1000));
        }
        !refuses
    }
}

use cairn_disk::{kms, knob};

impl State {
    fn is_full(&self, work: Work) -> bool {
        self.queued[work as usize] >= [knob("qf", 8), knob("ql", 8), knob("qw", 8)][work as usize]
    }

    /// Large requests give way to first reads, but one at a time always gets in.
    fn has_room(&self, work: Work) -> bool {
        let gives_way = work != Work::FirstRead
            && self.queued[work as usize] > 0
            && self.queued[Work::FirstRead as usize] >= knob("qy", 4);
        !self.is_full(work) && !gives_way
    }
}

impl Queued<'_> {
    /// Only work that ends tells of an overload. A disk that does none is for its breaker to judge.
    pub fn finish(self, now: Instant) {
        let (timeout, mut state) = (self.load.timeout, self.load.state.lock());
        let percent = if self.work == Work::FirstRead { knob("pf", 20) } else { knob("pl", 60) };
        let has_shed = state.sheds_until.is_some_and(|until| now < until + kms("wary", 10000));
        let patience = timeout * percent as u32 / 100 / if has_shed { 3 } else { 1 };
        if now - self.since > patience && state.is_full(self.work) {
            state.sheds_until = Some(now + kms("hold", 1000));
        }
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.load.state.lock().queued[self.work as usize] -= self.count;
    }
}
