//! The time of day, for decisions that must not rest on one node's clock.
//!
//! Whatever expires is dated with [`ClusterTime::latest_ms`], and its age is judged by the
//! [calendar](super::calendar), which never passes [`ClusterTime::earliest_ms`]. One wrong clock then
//! makes nothing expire early, whichever way it is wrong and whenever.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::message::{Reply, Request};
use crate::{Error, Node};

/// How many clocks are asked, this node's included.
pub(super) const CLOCKS: usize = 5;
/// The same, to check a time that the count does not bear out. A wrong minority may be most of a few.
pub(super) const MANY_CLOCKS: usize = MAX_TRIES + 1;
/// How many nodes in service are tried in place of those that fail, and then how many others.
const MAX_TRIES: usize = 16;
/// Once most of them are this close, the rest are not waited for.
const AGREEMENT_MS: u64 = 1000;
pub use crate::extension::MAX_LEAD_MS;

/// Bounds on the time at which some clocks were read, in milliseconds since 1970.
///
/// They are the lower and the upper median of two or more readings. So they hold if fewer than half
/// of those are wrong, or one of two.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ClusterTime {
    /// No later than a clock that is right.
    pub earliest_ms: u64,
    /// No earlier than a clock that is right.
    pub latest_ms: u64,
}

impl ClusterTime {
    /// That of one or more readings.
    pub fn of(sorted_ms: &[u64]) -> Self {
        let [earliest_ms, latest_ms] = medians(sorted_ms).unwrap_or([sorted_ms[0]; 2]);
        Self { earliest_ms, latest_ms }
    }

    /// Whether half of the clocks are far from the other half.
    pub fn is_split(self) -> bool {
        self.latest_ms - self.earliest_ms > MAX_LEAD_MS
    }

    pub(super) fn is_near(self, other: Self) -> bool {
        let earliest_ms = self.earliest_ms.abs_diff(other.earliest_ms);
        earliest_ms.max(self.latest_ms.abs_diff(other.latest_ms)) <= MAX_LEAD_MS
    }

    pub(super) fn after(self, elapsed: Duration) -> Self {
        let later = |time_ms: u64| time_ms.saturating_add(elapsed.as_millis() as u64);
        Self { earliest_ms: later(self.earliest_ms), latest_ms: later(self.latest_ms) }
    }
}

/// The lower and the upper median of two or more readings.
pub(super) fn medians<T: Copy>(sorted: &[T]) -> Option<[T; 2]> {
    let count = sorted.len();
    (count >= 2).then(|| [sorted[(count - 1) / 2], sorted[count / 2]])
}

impl Node {
    /// Reads the clocks of a few nodes. It fails if no other node answers.
    pub async fn cluster_time(self: &Arc<Self>) -> Result<ClusterTime, Error> {
        Ok(ClusterTime::of(&self.read_clocks(CLOCKS).await?))
    }

    /// The readings of two to `count` nodes, sorted.
    pub(super) async fn read_clocks(self: &Arc<Self>, count: usize) -> Result<Vec<u64>, Error> {
        let reading = |reply| if let Reply::Clock(wall_ms) = reply { Some(wall_ms) } else { None };
        let agree = |low, high| high - low <= AGREEMENT_MS;
        let own_ms = self.env.runtime.wall_ms();
        let found = self.poll(count, || Request::Clock, reading, own_ms, agree).await;
        (found.len() >= 2).then_some(found).ok_or(Error::Unavailable)
    }

    /// This node's `own` reading and those of others, up to `count` in all, sorted. Once the lowest and the
    /// highest of most of them `agree`, the rest are not waited for.
    pub async fn poll<T: Ord + Copy>(
        self: &Arc<Self>,
        count: usize,
        request: fn() -> Request,
        reading: fn(Reply) -> Option<T>,
        own: T,
        agree: fn(T, T) -> bool,
    ) -> Vec<T> {
        let read = |peer| self.call(peer, request()).map(move |it| it.ok().and_then(reading));
        let mut peers =
            self.peers().sample(MAX_TRIES, self.env.runtime.random()).into_iter().map(read);
        let mut calls: FuturesUnordered<_> = peers.by_ref().take(count - 1).collect();
        let majority = calls.len().div_ceil(2) + 1;
        let mut readings = vec![own];
        let mut alarm = self.now() + self.config.behind_after;
        let deadline = self.now() + self.config.quorum_timeout;
        while !readings.windows(majority).any(|it| agree(it[0], it[majority - 1])) {
            match self.env.runtime.within(alarm - self.now(), calls.next()).await {
                Some(Some(Some(found))) => {
                    readings.push(found);
                    readings.sort_unstable();
                }
                Some(Some(None)) => calls.extend(peers.next()),
                None if readings.len() < 2 && alarm < deadline => {
                    calls.extend(peers.next());
                    alarm = alarm + self.config.behind_after;
                }
                Some(None) | None => break,
            }
        }
        readings
    }

    /// See [`Config::lifecycle_day`](crate::Config::lifecycle_day).
    pub fn lifecycle_day(&self) -> cairn_map::Day {
        self.config.lifecycle_day
    }

    /// The later bound of the cluster's time, or this node's own clock if it is alone.
    pub async fn time_of_day_ms(self: &Arc<Self>) -> u64 {
        self.cluster_time().await.map_or_else(|_| self.env.runtime.wall_ms(), |it| it.latest_ms)
    }
}
