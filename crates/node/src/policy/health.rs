//! Which disks answer, and how fast, as learned from ordinary requests.
//!
//! There are no heartbeats, so the cost does not grow with the cluster. Everything here is a hint
//! about whom to ask first and how long to wait, which is why racy updates do no harm.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use cairn_map::DiskId;

use super::tuning::{LATENCY_SAMPLES, SHED_HOLD_TIME};
use super::{CircuitBreaker, LatencyEstimator};
use crate::Instant;

const PAGES: usize = 256;
const DISKS_PER_PAGE: usize = 64;

/// What a request costs its replica. A disk may be slow to read and quick to vote.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cost {
    /// It is answered from memory.
    Memory,
    /// It reads the disk.
    Disk,
    /// Taking a window of a streamed put.
    Stream,
}

/// A table that is read without locks. Disks whose ids collide share their hints.
pub struct DiskHealth {
    pages: [OnceLock<Box<[[Tracker; 3]; DISKS_PER_PAGE]>>; PAGES],
    /// Stands in for the disks that have too few samples of their own. Among thousands it takes a
    /// node minutes to hear enough of each, and until then every read would seem late.
    pooled: [LatencyEstimator; 3],
    /// Nobody acts on times below this.
    negligible: Duration,
}

/// How one disk has been answering one sort of request.
#[derive(Default)]
struct Tracker {
    breaker: CircuitBreaker,
    latency: LatencyEstimator,
    /// Counted only up to [`LATENCY_SAMPLES`].
    answers: AtomicU32,
    /// Whether it has answered since the check of readiness last looked. Kept only for votes.
    was_heard: AtomicBool,
    /// These three are kept only for writes.
    nearly_full: AtomicBool,
    /// It had no room for the last put that it was asked about.
    has_refused: AtomicBool,
    busy_until_us: AtomicU64,
}

impl Tracker {
    fn has_few_samples(&self) -> bool {
        self.answers.load(Relaxed) < LATENCY_SAMPLES
    }
}

impl DiskHealth {
    /// Latencies below `negligible` make no disk count as slow.
    pub fn new(negligible: Duration) -> Self {
        Self { pages: [const { OnceLock::new() }; PAGES], pooled: Default::default(), negligible }
    }

    fn tracker(&self, disk: DiskId, cost: Cost) -> &Tracker {
        let index = disk.0 as usize;
        let page = self.pages[index / DISKS_PER_PAGE % PAGES]
            .get_or_init(|| Box::new(std::array::from_fn(|_| Default::default())));
        &page[index % DISKS_PER_PAGE][cost as usize]
    }

    /// Whether `disk` is relied on for such requests.
    pub fn breaker(&self, disk: DiskId, cost: Cost) -> &CircuitBreaker {
        &self.tracker(disk, cost).breaker
    }

    /// How long `disk` takes over such requests.
    pub fn latency(&self, disk: DiskId, cost: Cost) -> &LatencyEstimator {
        &self.tracker(disk, cost).latency
    }

    /// The time within which `disk` nearly always answers a read.
    pub fn tail_latency(&self, disk: DiskId, cost: Cost) -> Duration {
        let own = self.tracker(disk, cost);
        if own.has_few_samples() { &self.pooled[cost as usize] } else { &own.latency }.tail()
    }

    /// Whether to count on `disk` for a read. A disk that cannot vote cannot read either.
    pub fn allows_read(
        &self,
        disk: DiskId,
        cost: Cost,
        now: impl Fn() -> Instant,
        cooldown: Duration,
    ) -> bool {
        let allows = |cost| self.breaker(disk, cost).allows_request(&now, cooldown);
        allows(Cost::Memory) && (cost == Cost::Memory || allows(cost))
    }

    /// Whether any of the breakers of `disk` has acted lately. That for streams stays tripped until the
    /// next stream, however well the disk answers all else.
    pub fn is_avoided(&self, disk: DiskId, now: Instant) -> bool {
        const LATELY: Duration = Duration::from_secs(30);
        [Cost::Memory, Cost::Disk, Cost::Stream]
            .iter()
            .any(|&it| self.breaker(disk, it).has_acted_within(LATELY, now))
    }

    /// Notes an answer, which also resets the breaker.
    pub fn answered(&self, disk: DiskId, cost: Cost, latency: Duration) {
        let tracker = self.tracker(disk, cost);
        tracker.breaker.reset();
        if tracker.has_few_samples() {
            tracker.answers.fetch_add(1, Relaxed);
            self.pooled[cost as usize].sample(latency);
        } else if latency.max(tracker.latency.tail()) < self.negligible {
            // All threads read a tracker for every request, and each write takes their copies away.
            return;
        }
        tracker.latency.sample(latency);
    }

    /// Notes that `disk` has served a call.
    pub fn note_heard(&self, disk: DiskId) {
        let was_heard = &self.tracker(disk, Cost::Memory).was_heard;
        // Nearly always there is nothing to write, and every core can keep its copy of the line.
        if !was_heard.load(Relaxed) {
            was_heard.store(true, Relaxed);
        }
    }

    /// Whether it has done so since this was last asked.
    pub fn take_heard(&self, disk: DiskId) -> bool {
        self.tracker(disk, Cost::Memory).was_heard.swap(false, Relaxed)
    }

    /// A hedged read was finished without `disk`, by one that was asked later. The wait so far is
    /// a sample too, or only the quick answers would ever be counted.
    pub fn outrun(&self, disk: DiskId, cost: Cost, waited: Duration, now: Instant) {
        self.latency(disk, cost).sample(waited);
        self.breaker(disk, cost).strike(now);
    }

    /// Whether `disk` has said so, and has not taken it back since.
    pub fn is_nearly_full(&self, disk: DiskId) -> bool {
        self.tracker(disk, Cost::Stream).nearly_full.load(Relaxed)
    }

    /// Notes what `disk` has said of its room.
    pub fn set_nearly_full(&self, disk: DiskId, nearly_full: bool) {
        let tracker = self.tracker(disk, Cost::Stream);
        tracker.nearly_full.store(nearly_full, Relaxed);
        tracker.has_refused.fetch_and(nearly_full, Relaxed);
    }

    /// Whether `disk` has refused a put since it last had ample room.
    pub fn has_refused(&self, disk: DiskId) -> bool {
        self.tracker(disk, Cost::Stream).has_refused.load(Relaxed)
    }

    /// Notes whether `disk` has refused a put for lack of room.
    pub fn set_has_refused(&self, disk: DiskId, has_refused: bool) {
        self.tracker(disk, Cost::Stream).has_refused.store(has_refused, Relaxed);
    }

    /// Whether the queue of `disk` has just turned a call away.
    pub fn is_busy(&self, disk: DiskId, now: Instant) -> bool {
        (now.0.as_micros() as u64) < self.tracker(disk, Cost::Stream).busy_until_us.load(Relaxed)
    }

    /// Notes that the queue of `disk` has turned a call away.
    pub fn note_busy(&self, disk: DiskId, now: Instant) {
        let until_us = (now + SHED_HOLD_TIME).0.as_micros() as u64;
        self.tracker(disk, Cost::Stream).busy_until_us.store(until_us, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::tuning::STRIKES;

    #[test]
    fn a_disk_that_has_seldom_been_asked_is_taken_to_be_like_the_others() {
        let (health, seek) = (DiskHealth::new(Duration::ZERO), Duration::from_millis(12));
        (0..50).for_each(|disk| health.answered(DiskId(disk), Cost::Disk, seek));
        let quick = DiskId(100);
        assert!(health.tail_latency(quick, Cost::Disk) > seek);
        (0..LATENCY_SAMPLES).for_each(|_| health.answered(quick, Cost::Disk, seek / 100));
        assert!(health.tail_latency(quick, Cost::Disk) < seek / 10);
    }

    #[test]
    fn a_quick_disk_is_timed_again_once_it_slows_and_until_it_is_quick_again() {
        let (negligible, disk) = (Duration::from_millis(5), DiskId(1));
        let health = DiskHealth::new(negligible);
        let limit_after = |latency| {
            (0..200).for_each(|_| health.answered(disk, Cost::Disk, latency));
            health.tail_latency(disk, Cost::Disk)
        };
        assert_eq!(limit_after(negligible / 50), limit_after(negligible / 5));
        assert!(limit_after(negligible * 4) >= negligible * 3);
        assert!(limit_after(negligible / 50) < negligible);
    }

    #[test]
    fn only_being_outrun_repeatedly_trips_a_breaker() {
        let (health, disk) = (DiskHealth::new(Duration::ZERO), DiskId(1));
        let outrun = || health.outrun(disk, Cost::Disk, Duration::from_secs(1), Instant::default());
        for _ in 0..10 {
            outrun();
            health.answered(disk, Cost::Disk, Duration::from_millis(1));
        }
        (1..STRIKES).for_each(|_| outrun());
        assert!(!health.breaker(disk, Cost::Disk).is_tripped());
        outrun();
        assert!(health.breaker(disk, Cost::Disk).is_tripped());
    }
}
