//! Admission control: refusing new requests before they cost anything, but only in an overload.
//!
//! Whether processors, disks or the network run short, the sign is the same: requests [queue] for
//! their quorums. A backlog first makes background copies yield. Only when the [detector] finds a
//! queue overloaded is load shed: the queue is then limited to what the recent throughput gets
//! through in good time (Little's law). A [hard disk](hard_disk) also sheds load by itself.

mod detector;
mod hard_disk;
mod promises;
pub mod queue;

use std::time::Duration;

use self::detector::Phase;
pub use self::hard_disk::{DiskLoad, Queued, Work};
pub use self::promises::Promise;
use self::promises::Promises;
use self::queue::RequestQueue;
pub use self::queue::Slot;
use super::tuning::{
    LONG_BODY_SHARE, MAX_EXTRA_TIMEOUTS, MAX_REFUSAL_HOLD, MIN_REFUSAL_THREADS,
    REFUSALS_PER_THREAD, SERVED_PER_REFUSAL, TICK,
};
use super::{Budget, RateLimiter};
use crate::counters::{Counters, Event};
use crate::{Config, Instant, Runtime};

/// A node's two queues. Every request begins with a quorum read, and a write goes on to commit.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct AdmissionControl {
    pub reads: RequestQueue,
    pub commits: RequestQueue,
    promises: Promises,
    refusals: RateLimiter,
}

impl AdmissionControl {
    /// With both queues empty.
    pub fn new(config: &Config) -> Self {
        Self {
            reads: RequestQueue::new(Phase::Read, config),
            commits: RequestQueue::new(Phase::Commit, config),
            promises: Promises::new(config),
            refusals: RateLimiter::with_max_debt(TICK + MAX_REFUSAL_HOLD),
        }
    }

    /// Whether to begin a request. Trouble with writing alone never keeps reads out.
    pub fn admits(&self, writes: bool, now: impl Fn() -> Instant) -> bool {
        self.reads.has_room(&now) && (!writes || self.has_room_to_write(now()))
    }

    fn has_room_to_write(&self, now: Instant) -> bool {
        !self.commits.has_limit(now)
            || self.commits.has_room_beside(self.promises.promised(now), || now)
    }

    /// Keeps a place among the commits for a put of `bytes`, until the result is dropped.
    pub fn promise(&self, bytes: u64, now: Instant) -> Promise {
        self.promises.promise(self.commits.weight_of(bytes), now)
    }

    /// Whether a request that was not admitted can be after all. It waits for the end of a stall,
    /// in which its client would otherwise use up all its retries.
    pub async fn admits_later(
        &self,
        writes: bool,
        runtime: &dyn Runtime,
        counters: &Counters,
    ) -> bool {
        let end = runtime.now() + self.reads.stall.threshold * 2;
        while self.has_stalled(writes, runtime.now()) && runtime.now() < end {
            runtime.sleep(TICK).await;
            if self.admits(writes, || runtime.now()) {
                return true;
            }
        }
        let served = self.reads.served_per_second();
        if let Some(hold) = self.hold(runtime.threads(), served, runtime.now()) {
            counters.add(Event::HeldRefusal, 1);
            runtime.sleep(hold).await;
        }
        false
    }

    /// How long the next refusal is held back, which slows clients that have few connections.
    ///
    /// A refusal costs a fifth as much as a small request, most of it in the kernel. So a node that
    /// is short of processors and refused every request at once would serve half of what it could.
    fn hold(&self, threads: usize, served_per_second: u64, now: Instant) -> Option<Duration> {
        let by_threads = threads.max(MIN_REFUSAL_THREADS) as u64 * REFUSALS_PER_THREAD;
        let per_second = by_threads.max(served_per_second / SERVED_PER_REFUSAL);
        self.refusals.delay(Duration::from_secs_f64(1.0 / per_second as f64), TICK, now)
    }

    /// Whether to begin a body of several windows.
    ///
    /// Later windows are in neither queue, and wait behind all that is. So an overloaded cluster
    /// that went on beginning long bodies would finish none, and be busy with them long afterwards.
    pub fn admits_long_body(&self, bodies: &Budget, now: Instant) -> bool {
        bodies.used() <= bodies.limit() / LONG_BODY_SHARE || !self.is_shedding(now)
    }

    /// Whether either queue sheds load.
    pub fn is_shedding(&self, now: Instant) -> bool {
        self.reads.is_shedding(now) || self.commits.is_shedding(now)
    }

    /// Whether load is being shed and nothing is answered. When that ends, many may find room.
    fn has_stalled(&self, writes: bool, now: Instant) -> bool {
        self.reads.has_stalled(now) || (writes && self.commits.has_stalled(now))
    }

    /// How long a commit of `bytes` may take. One that is given up in a queue is written all the
    /// same, and then again when its client retries. So in a long queue it is waited for longer,
    /// and longer still if others have just succeeded after a long wait.
    pub fn commit_timeout(&self, config: &Config, bytes: u64, now: Instant) -> Duration {
        let (least, most) = (config.quorum_timeout, config.quorum_timeout * MAX_EXTRA_TIMEOUTS);
        let extra = (self.commits.longest_wait(now) * 2).clamp(least, most);
        config.copy_timeout(bytes) + extra * u32::from(self.commits.is_long())
    }
}

#[cfg(test)]
mod tests;
