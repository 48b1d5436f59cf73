//! Everything that a node takes from outside.
//!
//! Nothing else in this crate reads a clock, draws a random number or opens a socket, so the
//! simulator runs the code that ships, and a seed replays it.

use std::ops::{Add, Sub};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cairn_map::NodeId;
use cairn_map::registry::Registry;
use futures::future::{BoxFuture, Either, select};

/// A reading of a clock that never goes back. Its origin means nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub Duration);

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// Time, tasks and randomness.
pub trait Runtime: Send + Sync + 'static {
    /// The time, for timeouts. No answer's correctness depends on it.
    fn now(&self) -> Instant;

    /// Milliseconds since 1970, for showing to people. It may be wrong, and jump either way, so
    /// decisions go by [`Node::cluster_time`](crate::Node::cluster_time).
    fn wall_ms(&self) -> u64;

    /// Done after `duration`.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// Done after `period` at most, for a chore that is repeated for ever. A runtime may end it up to
    /// a second early, so that all chores wake the process together: waking costs more than most of them.
    fn nap(&self, period: Duration) -> BoxFuture<'static, ()> {
        self.sleep(period)
    }

    /// Runs `task` until it ends or the node's process does.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// A fresh random number. No two processes may give the same sequence.
    fn random(&self) -> u64;

    /// How many threads run tasks.
    fn threads(&self) -> usize {
        1
    }

    /// How long they have been busy, all together. In a simulation, computing takes no time.
    fn busy_time(&self) -> Duration {
        Duration::ZERO
    }
}

impl dyn Runtime {
    /// What `work` gives, or `None` if it takes longer than `limit`.
    ///
    /// Work that is ready at once costs no timer.
    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let alarm = async { self.sleep(limit).await };
        match select(pin!(work), pin!(alarm)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }
}

/// One encoded request or response.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Frame {
    /// The message, less the bodies of objects.
    pub header: Bytes,
    /// The bodies, which are never copied into the header. Their boundaries must be kept.
    pub payload: Vec<Bytes>,
}

/// Keeps small calls from waiting behind large ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// Request and response are both small.
    Small,
    /// Either may be a few megabytes.
    Bulk,
}

/// A call got no answer. It may or may not have been served.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the node cannot be reached")]
pub struct Unreachable;

/// Calls to other nodes.
pub trait Transport: Send + Sync + 'static {
    /// Has node `to` serve `request`, no later than the first poll.
    ///
    /// The call may be lost, delayed, reordered or served twice, and may never end.
    fn call(
        &self,
        to: NodeId,
        lane: Lane,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, Unreachable>>;
}

/// A node's world.
#[derive(Clone)]
pub struct Env {
    /// Time, tasks and randomness.
    pub runtime: Arc<dyn Runtime>,
    /// The other nodes.
    pub transport: Arc<dyn Transport>,
    /// Where the map is kept.
    pub registry: Arc<dyn Registry>,
}
