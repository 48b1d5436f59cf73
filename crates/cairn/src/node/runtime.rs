//! Time, tasks and randomness, from tokio and the operating system.

use std::time::{Duration, SystemTime};

use cairn_cluster::{Instant, Runtime};
use futures::future::BoxFuture;
use tokio::runtime::Handle;

use crate::nap::nap;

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
