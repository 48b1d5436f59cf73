//! A node's time, tasks and randomness.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use cairn_cluster::{Instant, Runtime};
use futures::future::BoxFuture;

use super::dice;
use super::executor::{self, Process};

/// What a correct wall clock shows when a run begins.
pub const DAWN_MS: u64 = 1_800_000_000_000;

/// The runtime of one life of one node.
#[derive(Debug)]
pub struct SimRuntime {
    process: Process,
    wall_error_ms: AtomicI64,
}

impl SimRuntime {
    /// One whose clocks are right.
    pub fn new(process: Process) -> Self {
        Self { process, wall_error_ms: AtomicI64::new(0) }
    }

    /// What a wall clock shows that is right.
    pub fn right_ms() -> u64 {
        DAWN_MS + executor::now().as_millis() as u64
    }

    /// Makes the wall clock wrong by this much, either way.
    pub fn set_wall_error_ms(&self, error_ms: i64) {
        self.wall_error_ms.store(error_ms, Ordering::Relaxed);
    }
}

impl Runtime for SimRuntime {
    fn now(&self) -> Instant {
        Instant(self.process.now())
    }

    fn wall_ms(&self) -> u64 {
        Self::right_ms().saturating_add_signed(self.wall_error_ms.load(Ordering::Relaxed))
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(self.process.sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.process.spawn_boxed(task);
    }

    fn random(&self) -> u64 {
        dice::bits()
    }
}
