//! Avoiding a disk that has failed, while still finding out when it is back.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use super::tuning::STRIKES;
use crate::Instant;

/// A disk whose breaker has tripped is asked last. Any answer from it resets the breaker.
#[derive(Debug, Default)]
pub struct CircuitBreaker {
    /// When it tripped or last let a trial through, plus one. Zero while the disk is well.
    tripped_at_us: AtomicU64,
    strikes: AtomicU32,
}

impl CircuitBreaker {
    /// Has the disk avoided from `now` on.
    pub fn trip(&self, now: Instant) {
        self.tripped_at_us.store(nonzero_us(now), Relaxed);
    }

    /// Counts a sign of trouble. Several in a row trip the breaker.
    pub fn strike(&self, now: Instant) {
        if self.strikes.fetch_add(1, Relaxed) >= STRIKES - 1 {
            self.trip(now);
        }
    }

    /// Forgets all trouble, as the disk has answered.
    pub fn reset(&self) {
        // Nearly always there is nothing to write, and every core can keep its copy of the line.
        if self.strikes.load(Relaxed) != 0 || self.is_tripped() {
            self.strikes.store(0, Relaxed);
            self.tripped_at_us.store(0, Relaxed);
        }
    }

    /// Whether the disk is being avoided.
    pub fn is_tripped(&self) -> bool {
        self.tripped_at_us.load(Relaxed) != 0
    }

    /// Whether it has tripped, or let a trial through, within `time`. If not, nobody has wanted the disk.
    pub fn has_acted_within(&self, time: Duration, now: Instant) -> bool {
        let since = self.tripped_at_us.load(Relaxed);
        since != 0 && nonzero_us(now).saturating_sub(since) < time.as_micros() as u64
    }

    /// Whether to rely on the disk now. A tripped breaker allows one trial in each `cooldown`, so
    /// that a dead disk delays that request only.
    pub fn allows_request(&self, now: impl FnOnce() -> Instant, cooldown: Duration) -> bool {
        let since = self.tripped_at_us.load(Relaxed);
        since == 0 || {
            let now = nonzero_us(now());
            now.saturating_sub(since) >= cooldown.as_micros() as u64
                && self.tripped_at_us.compare_exchange(since, now, Relaxed, Relaxed).is_ok()
        }
    }
}

fn nonzero_us(now: Instant) -> u64 {
    now.0.as_micros() as u64 + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_disk_gets_one_request_a_period_until_it_answers() {
        let (breaker, second) = (CircuitBreaker::default(), Duration::from_secs(1));
        let allows_at = |seconds| breaker.allows_request(|| Instant(second * seconds), second);
        breaker.trip(Instant::default());
        assert_eq!([0, 1, 1].map(allows_at), [false, true, false]);
        breaker.reset();
        assert!(allows_at(1));
    }

    #[test]
    fn a_breaker_that_nobody_asks_does_not_count_as_acting() {
        let (breaker, second) = (CircuitBreaker::default(), Duration::from_secs(1));
        let has_acted_at = |at| breaker.has_acted_within(second * 10, Instant(second * at));
        assert!(!has_acted_at(0));
        breaker.trip(Instant::default());
        assert_eq!([9, 11].map(has_acted_at), [true, false]);
        breaker.allows_request(|| Instant(second * 11), second);
        assert!(has_acted_at(12));
    }
}
