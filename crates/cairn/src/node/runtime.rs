//! Time, tasks and randomness, from tokio and the operating system.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use cairn_cluster::{Instant, Runtime};
use futures::future::BoxFuture;
use tokio::runtime::Handle;

/// Naps end at whole multiples of this, or of their own period if that is shorter.
const TICK: Duration = Duration::from_secs(1);

/// See [`Runtime::nap`].
pub fn nap(period: Duration) -> tokio::time::Sleep {
    static FIRST: LazyLock<tokio::time::Instant> = LazyLock::new(tokio::time::Instant::now);
    tokio::time::sleep_until(*FIRST + end_of_nap(FIRST.elapsed(), period))
}

fn end_of_nap(now: Duration, period: Duration) -> Duration {
    let past_a_tick_ns = (now + period).as_nanos().checked_rem(period.min(TICK).as_nanos());
    now + period - Duration::from_nanos(past_a_tick_ns.unwrap_or(0) as u64)
}

/// Usable from any thread: a store's events arrive on its device's.
pub struct TokioRuntime {
    handle: Handle,
    origin: std::time::Instant,
}

impl TokioRuntime {
    pub fn current() -> Self {
        Self { handle: Handle::current(), origin: std::time::Instant::now() }
    }
}

impl Runtime for TokioRuntime {
    fn now(&self) -> Instant {
        Instant(self.origin.elapsed())
    }

    fn wall_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let _inside = self.handle.enter();
        Box::pin(tokio::time::sleep(duration))
    }

    fn nap(&self, period: Duration) -> BoxFuture<'static, ()> {
        let _inside = self.handle.enter();
        Box::pin(nap(period))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.handle.spawn(task);
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn threads(&self) -> usize {
        self.handle.metrics().num_workers()
    }

    fn busy_time(&self) -> Duration {
        let metrics = self.handle.metrics();
        (0..metrics.num_workers()).map(|it| metrics.worker_total_busy_duration(it)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn naps_end_together_and_neither_late_nor_at_once() {
        let ms = Duration::from_millis;
        let end = |(now, period)| end_of_nap(ms(now), ms(period)).as_millis();
        assert_eq!(
            [(3000, 1000), (3001, 1000), (3999, 1000), (2, 4000), (3501, 500)].map(end),
            [4000; 5]
        );
        assert_eq!([(3001, 500), (3500, 0)].map(end), [3500; 2]);
    }
}
