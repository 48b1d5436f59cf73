//! Counting the requests that wait at one phase, without a lock, and keeping to a limit on them.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use super::detector::{OverloadDetector, Phase, Tick};
use crate::policy::StallClock;
use crate::policy::tuning::{
    BACKLOG_LENGTH, LARGE_SHARE, LATENCY_SAMPLES, LEAST_PILE, REQUESTS_PER_WINDOW, SLOW_SHARE,
    SMALL_LATE_TIME, TICK,
};
use crate::{Config, Instant};

/// The requests that are at one phase. The counts only steer, so races between them do no harm.
#[derive(Default)]
pub struct RequestQueue {
    window_bytes: u64,
    /// What recent requests of unknown size have turned out to move: a moving average.
    expected_bytes: AtomicU64,
    length: AtomicU64,
    limit: AtomicU64,
    shedding_until_us: AtomicU64,
    /// For how long slow disks may be silent between two batches.
    longest_silence: Duration,
    /// That long after a request last *succeeded* in spite of a long wait or an overload. Commits that
    /// hang for some partitions do not renew it, and so cannot keep the writers of others out.
    slow_until_us: AtomicU64,
    /// The longest wait of such a request, since the last time without any.
    longest_wait_us: AtomicU64,
    /// The same as `slow_until_us` for small requests alone, and for a shorter time.
    small_late_until_us: AtomicU64,
    /// `slow_until_us` as of the last refusal. Until then the queue sheds whenever it is full.
    limited_until_us: AtomicU64,
    /// After so long without an answer, a request that finds no room is kept waiting for one.
    pause: Duration,
    backlogged_until_us: AtomicU64,
    /// Of the last tick in which it was backlogged.
    mean_wait_us: AtomicU64,
    served_per_second: AtomicU64,
    slow_wait: Duration,
    /// Whether the last tick's mean wait was longer than that.
    is_slow: AtomicBool,
    /// These three are of the present tick.
    served: AtomicU64,
    refused: AtomicU64,
    waited_us: AtomicU64,
    /// Restarted with each tick, which ends only with an answer.
    pub stall: StallClock,
    detector: Mutex<OverloadDetector>,
}

/// A slot in a [`RequestQueue`], which is left when dropped.
pub struct Slot<'a> {
    queue: &'a RequestQueue,
    joined: Instant,
    weight: u64,
}

impl RequestQueue {
    /// An empty one, with the latency limit of `phase`.
    pub fn new(phase: Phase, config: &Config) -> Self {
        let (limits, stall) = (config.latency_limits, StallClock::new(config));
        // Reads may be waiting for a quorum that is not there. Commits have all ended by then.
        let (latency_limit, longest_silence, pause) = match phase {
            Phase::Read => (limits.get, Duration::ZERO, stall.threshold),
            Phase::Commit => (limits.put, config.quorum_timeout * 2, 2 * TICK),
        };
        Self {
            window_bytes: config.window_bytes,
            longest_silence,
            pause,
            slow_wait: latency_limit / SLOW_SHARE,
            stall,
            detector: Mutex::new(OverloadDetector::new(phase, latency_limit)),
            ..Self::default()
        }
    }

    /// Join for one attempt at a time: a request that pauses between two is in nobody's way.
    pub fn join(&self, now: Instant) -> Slot<'_> {
        self.join_with(0, now)
    }

    /// The same for a request that moves `bytes`, and so may count as several.
    pub fn join_with(&self, bytes: u64, now: Instant) -> Slot<'_> {
        let weight = self.weight_of(bytes);
        self.length.fetch_add(weight, Relaxed);
        Slot { queue: self, joined: now, weight }
    }

    pub(super) fn weight_of(&self, bytes: u64) -> u64 {
        1 + REQUESTS_PER_WINDOW * bytes.min(self.window_bytes) / self.window_bytes.max(1)
    }

    /// Joins with a request whose size is not known yet. It is taken to be like the last few.
    pub fn join_unmeasured(&self, now: Instant) -> Slot<'_> {
        self.join_with(self.expected_bytes.load(Relaxed), now)
    }

    /// Such a request has turned out to move `bytes`.
    pub fn measured(&self, bytes: u64) {
        let (bytes, mean) = (bytes.min(self.window_bytes), self.expected_bytes.load(Relaxed));
        // While all are small it makes no difference, and every thread can keep its copy.
        if bytes.max(mean) > self.window_bytes / LARGE_SHARE {
            let samples = u64::from(LATENCY_SAMPLES);
            self.expected_bytes.store((mean * (samples - 1) + bytes) / samples, Relaxed);
        }
    }

    /// Whether one more request may enter.
    pub fn has_room(&self, now: impl Fn() -> Instant) -> bool {
        self.has_room_beside(0, now)
    }

    /// The same, if so many places have been `promised` to requests that are on their way.
    pub(super) fn has_room_beside(&self, promised: u64, now: impl Fn() -> Instant) -> bool {
        let has_room =
            self.length() + promised < self.limit() || !self.sheds_beside(promised, now());
        if !has_room {
            self.refused.fetch_add(1, Relaxed);
            self.limited_until_us.store(self.slow_until_us.load(Relaxed), Relaxed);
        }
        has_room
    }

    /// How long requests have lately waited and yet succeeded, if they have been slow.
    pub(super) fn longest_wait(&self, now: Instant) -> Duration {
        let is_recent = micros(now) < self.slow_until_us.load(Relaxed);
        Duration::from_micros(if is_recent { self.longest_wait_us.load(Relaxed) } else { 0 })
    }

    pub(super) fn has_stalled(&self, now: Instant) -> bool {
        self.is_shedding(now) && self.stall.silence(now) > self.pause
    }

    pub(super) fn served_per_second(&self) -> u64 {
        self.served_per_second.load(Relaxed)
    }

    /// How many requests are in it.
    pub fn length(&self) -> u64 {
        self.length.load(Relaxed)
    }

    /// The length at which it refuses requests while it sheds load.
    pub fn limit(&self) -> u64 {
        self.limit.load(Relaxed)
    }

    /// Whether its last requests took as long as they do on a busy hard disk.
    pub fn is_slow(&self) -> bool {
        self.is_slow.load(Relaxed)
    }

    /// Whether a small request has lately waited as long as through a stall.
    pub fn is_late_with_small(&self, now: Instant) -> bool {
        micros(now) < self.small_late_until_us.load(Relaxed)
    }

    /// Whether it would take over a second to get through what it has.
    pub fn has_piled_up(&self, now: impl Fn() -> Instant) -> bool {
        // The rate is as of the last answer.
        self.length() > LEAST_PILE
            && (self.length() > self.served_per_second() || self.stall.silence(now()) > 4 * TICK)
    }

    /// Whether it holds a backlog.
    pub fn is_long(&self) -> bool {
        self.length() > BACKLOG_LENGTH
    }

    /// Whether it refuses requests beyond its limit.
    pub fn is_shedding(&self, now: Instant) -> bool {
        self.sheds_beside(0, now)
    }

    fn sheds_beside(&self, promised: u64, now: Instant) -> bool {
        micros(now) < self.shedding_until_us.load(Relaxed)
            || (self.has_limit(now) && self.length() + promised >= self.limit())
    }

    /// Whether it would shed if it were full.
    pub(super) fn has_limit(&self, now: Instant) -> bool {
        micros(now) < self.shedding_until_us.load(Relaxed).max(self.limited_until_us.load(Relaxed))
    }

    /// Whether clients are queueing, so that other work should make way.
    pub fn is_backlogged(&self, now: Instant) -> bool {
        micros(now) < self.backlogged_until_us.load(Relaxed)
    }

    /// The mean wait if it is backlogged, and otherwise nothing.
    pub fn backlog_wait(&self, now: Instant) -> Duration {
        let mean_wait_us = self.is_backlogged(now).then(|| self.mean_wait_us.load(Relaxed));
        Duration::from_micros(mean_wait_us.unwrap_or_default())
    }

    /// Says whether that has shown an overload.
    fn end_tick_if_due(&self, now: Instant) -> bool {
        let Some(length) = self.stall.progressed(now, TICK) else { return false };
        let tick = Tick {
            ended: now,
            length,
            served: self.served.swap(0, Relaxed),
            refused: self.refused.swap(0, Relaxed),
            waited: Duration::from_micros(self.waited_us.swap(0, Relaxed)),
            left_waiting: self.length(),
        };
        if tick.mean_waiting() > BACKLOG_LENGTH {
            self.mean_wait_us.store(tick.mean_wait().as_micros() as u64, Relaxed);
            self.backlogged_until_us.store(micros(now + 2 * TICK), Relaxed);
        }
        self.is_slow.store(tick.mean_wait() > self.slow_wait, Relaxed);
        let mut detector = self.detector.lock();
        let period = detector.note(&tick);
        if let Some(period) = period {
            self.shedding_until_us.fetch_max(micros(now + period), Relaxed);
        }
        self.limit.store(detector.concurrency_limit(), Relaxed);
        self.served_per_second.store(detector.served_per_second as u64, Relaxed);
        period.is_some()
    }
}

impl Slot<'_> {
    /// The phase has succeeded. One that fails says nothing about how fast the rest are.
    pub fn served(self, now: Instant) {
        if self.weight == 1 && self.has_waited_long(now) {
            self.queue.small_late_until_us.store(micros(now + SMALL_LATE_TIME), Relaxed);
        }
        if self.count(now) || self.has_waited_long(now) {
            let longest = self.queue.longest_wait(now).max(now - self.joined);
            self.queue.longest_wait_us.store(longest.as_micros() as u64, Relaxed);
            self.queue.slow_until_us.store(micros(now + self.queue.longest_silence), Relaxed);
        }
    }

    fn has_waited_long(&self, now: Instant) -> bool {
        now - self.joined > self.queue.stall.threshold
    }

    fn count(&self, now: Instant) -> bool {
        self.queue.served.fetch_add(self.weight, Relaxed);
        let waited_us = (now - self.joined).as_micros() as u64;
        self.queue.waited_us.fetch_add(waited_us * self.weight, Relaxed);
        self.queue.end_tick_if_due(now)
    }

    /// A commit has failed. If it waited through a stall, then its wait is all that there is to go by.
    pub fn failed(self, now: Instant) {
        if self.has_waited_long(now) && self.queue.stall.has_stalled(now) {
            self.count(now);
        }
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.queue.length.fetch_sub(self.weight, Relaxed);
    }
}

fn micros(instant: Instant) -> u64 {
    instant.0.as_micros() as u64
}
