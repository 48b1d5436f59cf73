//! How much processor time clients leave, and sharing that among a node's background work.

use std::time::Duration;

use crate::Instant;

/// Background work fills the worker threads up to this share of their time. Beyond it, queues
/// begin to form.
const COMFORTABLE: f64 = 0.7;
/// It always gets this share, so that a rebuild ends however busy the node is.
const LEAST: f64 = 1.0 / 24.0;

const MEASURE_EVERY: Duration = Duration::from_millis(50);
/// A shorter rest is carried over to the next, rather than cost a timer.
const SHORTEST_REST: Duration = Duration::from_millis(2);
/// A longer stretch most likely lost its processor, and is not charged for that.
const LONGEST_STRETCH: Duration = Duration::from_millis(10);
/// No rest is longer than this many times the stretch before it, however many tasks share the
/// time. Peers wait for some of them, and must not give up.
const LONGEST_REST: u32 = 32;

/// The share of a node's threads that its background work may have.
pub struct CpuThrottle {
    workers: f64,
    /// How many threads' worth of time background work may have.
    threads: f64,
    measured_at: Instant,
    /// How long the workers had been busy by then.
    busy: Duration,
    /// In the background, since then.
    worked: Duration,
    spent_until: Instant,
}

impl CpuThrottle {
    /// For a node with so many threads.
    pub fn new(workers: usize) -> Self {
        let (workers, (measured_at, busy, worked, spent_until)) =
            (workers as f64, Default::default());
        Self { workers, threads: workers * LEAST, measured_at, busy, worked, spent_until }
    }

    /// Charges a stretch of background work, and gives the rest that is due after it. `busy` says
    /// how long the workers have been busy in all.
    pub fn spend(
        &mut self,
        worked: Duration,
        now: Instant,
        busy: impl FnOnce() -> Duration,
    ) -> Option<Duration> {
        self.worked += worked;
        if now - self.measured_at >= MEASURE_EVERY {
            self.measure(now, busy());
        }
        let worked = worked.min(LONGEST_STRETCH);
        let longest = (worked * LONGEST_REST).max(SHORTEST_REST * 4);
        let owed = (self.spent_until - now) + worked.div_f64(self.threads);
        self.spent_until = now + owed.min(LONGEST_STRETCH * LONGEST_REST);
        Some(owed.saturating_sub(worked).min(longest)).filter(|&rest| rest >= SHORTEST_REST)
    }

    /// The share falls at once, but only doubles: background work also causes some that is not
    /// charged to it, here and on its peers.
    fn measure(&mut self, now: Instant, busy: Duration) {
        let threads_for = |time: Duration| time.div_duration_f64(now - self.measured_at);
        let others = threads_for(busy.saturating_sub(self.busy + self.worked));
        let left = (self.workers * COMFORTABLE - others).min(2.0 * threads_for(self.worked));
        self.threads = left.max(self.workers * LEAST);
        (self.measured_at, self.busy, self.worked) = (now, busy, Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKERS: usize = 4;
    const STRETCH: Duration = Duration::from_micros(500);

    /// How many threads' worth of time two tasks get that always have work, beside clients who
    /// keep so many threads busy.
    fn taken_beside(clients: f64) -> f64 {
        let (mut throttle, run) = (CpuThrottle::new(WORKERS), Duration::from_secs(10));
        let (mut ready_at, mut worked) = ([Instant::default(); 2], Duration::ZERO);
        while ready_at[0].0 < run {
            let now = ready_at[0] + STRETCH;
            worked += STRETCH;
            let rest = throttle.spend(STRETCH, now, || worked + now.0.mul_f64(clients));
            ready_at[0] = now + rest.unwrap_or_default();
            ready_at.sort();
        }
        worked.div_duration_f64(run)
    }

    #[test]
    fn background_work_takes_what_clients_leave_and_never_starves() {
        assert!(taken_beside(0.0) > 1.8);
        assert!((0.7..0.9).contains(&taken_beside(2.0)));
        assert!((0.15..0.2).contains(&taken_beside(4.0)));
    }
}
