//! Which disks answer, and how fast, as learned from ordinary requests.
//!
//! There are no heartbeats, so the cost does not grow with the cluster. Everything here is a hint
//! about whom to ask first and how long to wait, which is why racy updates do no harm.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use cairn_map::DiskId;

use crate::Instant;

/// Being outrun this many times in a row counts as failing.
const STRIKES: u32 = 3;
const ANSWERS_TO_GO_BY: u32 = 16;
const PAGES: usize = 256;
const DISKS_PER_PAGE: usize = 64;

/// What a request costs its replica. A disk may be slow to read and quick to vote.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cost {
    Memory,
    Disk,
    /// Taking a window of a streamed put.
    Stream,
}

/// A table that is read without locks. Disks whose ids collide share their hints.
pub(crate) struct DiskHealth {
    pages: [OnceLock<Box<[[Tracker; 3]; DISKS_PER_PAGE]>>; PAGES],
    /// For all the disks that have not answered often enough to go by. Among thousands it takes a
    /// node minutes to hear that much of each, and until then every read would seem late.
    strangers: [Tracker; 3],
    /// Nobody acts on times below this.
    negligible: Duration,
}

impl DiskHealth {
    pub fn new(negligible: Duration) -> Self {
        Self {
            pages: [const { OnceLock::new() }; PAGES],
            strangers: Default::default(),
            negligible,
        }
    }

    pub fn of(&self, disk: DiskId, cost: Cost) -> &Tracker {
        let index = disk.0 as usize;
        let page = self.pages[index / DISKS_PER_PAGE % PAGES]
            .get_or_init(|| Box::new(std::array::from_fn(|_| Default::default())));
        &page[index % DISKS_PER_PAGE][cost as usize]
    }

    pub fn answered(&self, disk: DiskId, cost: Cost, latency: Duration) {
        let tracker = self.of(disk, cost);
        // All threads read a tracker for every request, and each write takes their copies away.
        if !tracker.is_stranger() && latency.max(tracker.tail_latency()) < self.negligible {
            return tracker.recovered();
        }
        tracker.answered(latency);
        if tracker.is_stranger() {
            tracker.answers.fetch_add(1, Relaxed);
            self.strangers[cost as usize].sample(latency);
        }
    }

    /// Whether `disk` has said so, and has not taken it back since.
    pub fn is_nearly_full(&self, disk: DiskId) -> bool {
        self.of(disk, Cost::Stream).nearly_full.load(Relaxed)
    }

    pub fn set_nearly_full(&self, disk: DiskId, nearly_full: bool) {
        self.of(disk, Cost::Stream).nearly_full.store(nearly_full, Relaxed);
    }

    /// The time within which `disk` nearly always answers.
    pub fn tail_latency(&self, disk: DiskId, cost: Cost) -> Duration {
        let tracker = self.of(disk, cost);
        if tracker.is_stranger() { &self.strangers[cost as usize] } else { tracker }.tail_latency()
    }
}

/// How one disk has been answering one sort of request.
#[derive(Debug, Default)]
pub(crate) struct Tracker {
    /// When it last failed or was given another chance, plus one. Zero while it is well.
    tripped_at_us: AtomicU64,
    strikes: AtomicU32,
    /// Counted only up to [`ANSWERS_TO_GO_BY`].
    answers: AtomicU32,
    mean_us: AtomicU32,
    deviation_us: AtomicU32,
    /// Kept only for writes.
    nearly_full: AtomicBool,
}

impl Tracker {
    fn is_stranger(&self) -> bool {
        self.answers.load(Relaxed) < ANSWERS_TO_GO_BY
    }

    fn answered(&self, latency: Duration) {
        self.sample(latency);
        self.recovered();
    }

    /// Smooths latency as TCP does round trips (RFC 6298), over more samples.
    pub fn sample(&self, latency: Duration) {
        let sample = u32::try_from(latency.as_micros()).unwrap_or(u32::MAX);
        let (mean, deviation) = (self.mean_us.load(Relaxed), self.deviation_us.load(Relaxed));
        self.mean_us.store(mean - mean / 16 + sample / 16, Relaxed);
        self.deviation_us.store(deviation - deviation / 16 + mean.abs_diff(sample) / 16, Relaxed);
    }

    pub fn recovered(&self) {
        // Nearly always there is nothing to write, and every core can keep its copy of the line.
        if self.strikes.load(Relaxed) != 0 || self.is_tripped() {
            self.strikes.store(0, Relaxed);
            self.tripped_at_us.store(0, Relaxed);
        }
    }

    pub fn failed(&self, now: Instant) {
        self.tripped_at_us.store(stamp(now), Relaxed);
    }

    /// A request was finished without it, by a disk that was asked later. The wait so far is a
    /// sample too, or only the quick answers would ever be counted.
    pub fn outrun(&self, waited: Duration, now: Instant) {
        self.sample(waited);
        if self.strikes.fetch_add(1, Relaxed) >= STRIKES - 1 {
            self.failed(now);
        }
    }

    pub fn is_tripped(&self) -> bool {
        self.tripped_at_us.load(Relaxed) != 0
    }

    /// Whether to rely on it now. A tripped disk is given one request in each `period`, so that
    /// a dead one delays that request only, and one that is back is noticed.
    pub fn allows_request(&self, now: Instant, period: Duration) -> bool {
        let since = self.tripped_at_us.load(Relaxed);
        since == 0
            || (stamp(now).saturating_sub(since) >= period.as_micros() as u64
                && self.tripped_at_us.compare_exchange(since, stamp(now), Relaxed, Relaxed).is_ok())
    }

    /// The time within which it nearly always answers.
    pub fn tail_latency(&self) -> Duration {
        let (mean, deviation) = (self.mean_us.load(Relaxed), self.deviation_us.load(Relaxed));
        Duration::from_micros(u64::from(mean) + 4 * u64::from(deviation))
    }
}

fn stamp(now: Instant) -> u64 {
    now.0.as_micros() as u64 + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_secs(1);

    fn at(seconds: u64) -> Instant {
        Instant(Duration::from_secs(seconds))
    }

    #[test]
    fn a_failed_disk_gets_one_request_a_period_until_it_answers() {
        let tracker = Tracker::default();
        tracker.failed(at(0));
        assert!(!tracker.allows_request(at(0), PERIOD));
        assert!(tracker.allows_request(at(1), PERIOD));
        assert!(!tracker.allows_request(at(1), PERIOD));
        tracker.answered(Duration::from_millis(1));
        assert!(tracker.allows_request(at(1), PERIOD));
    }

    #[test]
    fn a_disk_that_has_seldom_been_asked_is_taken_to_be_like_the_others() {
        let (health, seek) = (DiskHealth::new(Duration::ZERO), Duration::from_millis(12));
        (0..50).for_each(|disk| health.answered(DiskId(disk), Cost::Disk, seek));
        let quick = DiskId(100);
        assert!(health.tail_latency(quick, Cost::Disk) > seek);
        (0..ANSWERS_TO_GO_BY).for_each(|_| health.answered(quick, Cost::Disk, seek / 100));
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
    fn only_being_outrun_repeatedly_shuns_a_disk() {
        let tracker = Tracker::default();
        for _ in 0..10 {
            tracker.outrun(PERIOD, at(0));
            tracker.answered(Duration::from_millis(1));
        }
        (1..STRIKES).for_each(|_| tracker.outrun(PERIOD, at(0)));
        assert!(!tracker.is_tripped());
        tracker.outrun(PERIOD, at(0));
        assert!(tracker.is_tripped());
    }
}
