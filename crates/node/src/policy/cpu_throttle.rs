//! Running background work in the processor time that clients leave.
//!
//! A task that yields is back as soon as the others have had one turn each. A client's request
//! needs a dozen turns, so a few tasks that always have work would take most of a busy node.

use std::future::poll_fn;
use std::pin::pin;
use std::task::ready;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::RateLimiter;
use super::tuning::{
    MAX_PAUSE_FACTOR, MAX_STRETCH, MIN_BACKGROUND_SHARE, MIN_SLEEP, TARGET_UTILIZATION, TICK,
};
use crate::counters::{Counters, Event};
use crate::{Instant, Runtime};

/// The share of a node's threads that all its background work may have.
pub struct CpuThrottle {
    threads: f64,
    limiter: RateLimiter,
    allowance: Mutex<Allowance>,
}

#[derive(Default)]
struct Allowance {
    /// How many threads' worth of time background work may have.
    threads: f64,
    measured_at: Instant,
    /// How long the threads had been busy by then.
    busy: Duration,
    /// In the background, since then.
    worked: Duration,
}

impl CpuThrottle {
    /// For a runtime with so many `threads`. It begins with the least share.
    pub fn new(threads: usize) -> Self {
        let threads = threads as f64;
        let allowance = Allowance { threads: threads * MIN_BACKGROUND_SHARE, ..Default::default() };
        let limiter = RateLimiter::with_max_debt(MAX_STRETCH * MAX_PAUSE_FACTOR);
        Self { threads, limiter, allowance: allowance.into() }
    }

    /// How many threads' time background work may take at present.
    pub fn allowed_threads(&self) -> f64 {
        self.allowance.lock().threads
    }

    /// Runs `work`, with a pause after each stretch of computing. It must not hold anything across
    /// an `await` that clients wait for.
    pub async fn run<T>(
        &self,
        runtime: &dyn Runtime,
        counters: &Counters,
        work: impl Future<Output = T>,
    ) -> T {
        let (mut work, mut pause) = (pin!(work), None::<BoxFuture<()>>);
        poll_fn(|context| {
            if let Some(pause) = &mut pause {
                ready!(pause.as_mut().poll(context));
            }
            let began = runtime.now();
            let outcome = work.as_mut().poll(context);
            let now = runtime.now();
            // Only `work` wakes the task, so a pause that passes while it waits costs nothing.
            pause = self.pause_after(now - began, now, || runtime.busy_time()).map(|duration| {
                counters.add(Event::BackgroundPause, 1);
                runtime.sleep(duration)
            });
            outcome
        })
        .await
    }

    fn pause_after(
        &self,
        worked: Duration,
        now: Instant,
        busy: impl FnOnce() -> Duration,
    ) -> Option<Duration> {
        let mut allowance = self.allowance.lock();
        allowance.worked += worked;
        if now - allowance.measured_at >= TICK / 2 {
            *allowance = self.next_allowance(&allowance, now, busy());
        }
        let worked = worked.min(MAX_STRETCH);
        let pause = self.limiter.delay(worked.div_f64(allowance.threads), worked, now)?;
        Some(pause.min((worked * MAX_PAUSE_FACTOR).max(MIN_SLEEP * 4)))
    }

    /// The share falls at once, but only doubles: background work also causes some that is not
    /// charged to it, here and on its peers.
    fn next_allowance(&self, last: &Allowance, now: Instant, busy: Duration) -> Allowance {
        let threads_for = |time: Duration| time.div_duration_f64(now - last.measured_at);
        let clients = threads_for(busy.saturating_sub(last.busy + last.worked));
        let left =
            (self.threads * TARGET_UTILIZATION - clients).min(2.0 * threads_for(last.worked));
        let threads = left.max(self.threads * MIN_BACKGROUND_SHARE);
        Allowance { threads, measured_at: now, busy, worked: Duration::ZERO }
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
        let (throttle, run) = (CpuThrottle::new(WORKERS), Duration::from_secs(10));
        let (mut ready_at, mut worked) = ([Instant::default(); 2], Duration::ZERO);
        while ready_at[0].0 < run {
            let now = ready_at[0] + STRETCH;
            worked += STRETCH;
            let rest = throttle.pause_after(STRETCH, now, || worked + now.0.mul_f64(clients));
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
