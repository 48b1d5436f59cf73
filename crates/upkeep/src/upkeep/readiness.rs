//! Whether clients should be sent to this node, which it finds out by trying.
//!
//! Only a full check makes a node ready, or unready. While that has passed, a spot check of one key stands
//! in for it, and anything amiss there brings the full check back at once.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::Host;
use crate::jobs::Blocker;
use crate::{Coordinator, Instant, Node, RestoreGuard};

/// Why a node that has started cannot serve.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Unready {
    /// It is cut off, or the disks are down.
    #[error(
        "this node reaches no quorum of disks for most keys; check the network, and \
         `cairn admin status`"
    )]
    NoQuorum,
    /// Its map may have a revoked key or a removed bucket back.
    #[error(
        "neither most nodes nor the registry have confirmed this node's buckets and keys; check \
         `cairn admin status`"
    )]
    UnconfirmedCatalog,
    /// Signatures would seem too old or too new.
    #[error("this node's clock is {} s from the other nodes'; set it", .0.as_secs())]
    WrongClock(Duration),
}

/// The outcome of a node's latest checks. One that fails changes nothing, as long as the next passes.
pub struct Readiness {
    node: Arc<Node>,
    coordinator: Arc<Coordinator>,
    guard: Arc<RestoreGuard>,
    /// How long the node stays ready after a check has passed.
    grace: Duration,
    max_clock_error: Duration,
    /// When a check last passed, and why the latest one failed, if it did.
    checks: Mutex<(Option<Instant>, Option<Unready>)>,
}

impl Readiness {
    /// Checks `host` from now on. Requests fail if its clock is further out than `max_clock_error`.
    pub fn watch(host: &Host, max_clock_error: Duration) -> Arc<Self> {
        let (node, grace) = (host.node.clone(), host.upkeep.silent_after);
        let (coordinator, guard) = (host.coordinator().clone(), host.guard.clone());
        let checks = Mutex::default();
        let readiness = Arc::new(Self { node, coordinator, guard, grace, max_clock_error, checks });
        host.node.spawn(readiness.clone().keep_checking(host.upkeep.retry_after));
        readiness
    }

    /// Whether the node is ready, or why not.
    pub fn verdict(&self) -> Result<(), Unready> {
        match *self.checks.lock() {
            (Some(passed), _) if self.node.now() - passed < self.grace => Ok(()),
            (_, failure) => Err(failure.unwrap_or(Unready::NoQuorum)),
        }
    }

    async fn keep_checking(self: Arc<Self>, retry_after: Duration) {
        let job = self.node.job("check-readiness", None, "times");
        self.node.map_where(|map| map.partition_count() > 0).await;
        for turn in 0.. {
            let failure = job.attempt(Blocker::Peers, self.check(turn)).await.err();
            let now = self.node.now();
            {
                let mut checks = self.checks.lock();
                *checks = (if failure.is_none() { Some(now) } else { checks.0 }, failure);
            }
            let runtime = &self.node.env.runtime;
            match failure {
                Some(Unready::NoQuorum) => runtime.sleep(retry_after).await,
                _ => runtime.nap(self.grace / 4).await,
            }
        }
    }

    async fn check(&self, turn: usize) -> Result<(), Unready> {
        let (passed, failure) = *self.checks.lock();
        match (passed, failure) {
            (Some(_), None) if self.passes_spot_check(turn).await => Ok(()),
            // Each reading of the clocks dials other nodes, and a cluster that is starting has no time for that.
            (None, None) | (_, Some(Unready::NoQuorum))
                if !self.coordinator.registers.reaches_most_keys(self.grace / 2).await =>
            {
                Err(Unready::NoQuorum)
            }
            _ => self.check_fully().await,
        }
    }

    async fn passes_spot_check(&self, turn: usize) -> bool {
        let runtime = &self.node.env.runtime;
        let peer_ms =
            runtime.within(self.grace / 16, self.coordinator.registers.spot_check(turn)).await;
        let is_near = |it: u64| {
            Duration::from_millis(it.abs_diff(runtime.wall_ms())) <= self.max_clock_error / 2
        };
        peer_ms.flatten().is_some_and(is_near) && self.guard.trusts_catalog()
    }

    async fn check_fully(&self) -> Result<(), Unready> {
        let (node, limit) = (&self.node, self.grace / 2);
        let clock_error = async {
            let time = node.env.runtime.within(limit, node.cluster_time()).await?.ok()?;
            let own_ms = node.env.runtime.wall_ms();
            let error_ms = own_ms.abs_diff(own_ms.clamp(time.earliest_ms, time.latest_ms));
            Some(Duration::from_millis(error_ms))
        };
        match futures::join!(self.coordinator.registers.reaches_most_keys(limit), clock_error) {
            (_, Some(error)) if error > self.max_clock_error => Err(Unready::WrongClock(error)),
            (false, _) => Err(Unready::NoQuorum),
            // Last, as most nodes are asked, which would slow a cluster that is starting.
            (true, _) => {
                self.guard.come_to_trust_catalog().await.or(Err(Unready::UnconfirmedCatalog))
            }
        }
    }
}
