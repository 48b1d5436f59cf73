//! Taking the controller's lease, keeping it, and giving it up.

use std::pin::pin;
use std::time::Duration;

use cairn_map::NodeId;
use futures::FutureExt;
use futures::future::{Either, join, join_all, select};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Controller;
use crate::Instant;
use crate::message::Question;
use crate::upkeep::Host;

/// A renewal that fails says nothing of who has the lease, so a controller goes on for so many terms.
const UNRENEWED_TERMS: u32 = 2;
/// If one peer does not answer a controller, it asks so many.
const WITNESSES: usize = 7;
/// It resigns when most of those have not answered so many times in a row.
const STRIKES: u32 = 3;

/// What a node keeps from one term to the next.
struct Candidate<'a> {
    host: &'a Host,
    /// When it last asked for the lease, if that was answered.
    answered_at: Option<Instant>,
}

impl Candidate<'_> {
    /// Whether this node has the lease now. `None` if the registry does not say.
    async fn campaign(&mut self) -> Option<bool> {
        let host @ Host { node, upkeep, .. } = self.host;
        if host.follower().may_be_in_another_cluster() {
            return Some(false);
        }
        let holder = node.env.registry.campaign(host.id(), upkeep.lease).await.ok();
        let now = holder.map(|_| node.now()).filter(|_| host.unreported.lock().is_none());
        let both = std::mem::replace(&mut self.answered_at, now).zip(now);
        // This process may have been paused.
        let elapsed = both.map_or(Duration::ZERO, |(last, now)| upkeep.lease.min(now - last));
        host.follower().count_absences(elapsed);
        host.follower().note_controller(host.id(), holder?);
        Some(holder == Some(host.id()))
    }

    /// Done when the lease has been lost.
    async fn keep_renewing(&mut self) {
        let (host, lease) = (self.host, self.host.upkeep.lease);
        let mut renewed_at = host.node.now();
        loop {
            host.sleep(lease / 3).await;
            match self.campaign().await {
                Some(true) => renewed_at = host.node.now(),
                None if host.node.now() - renewed_at < lease * UNRENEWED_TERMS => {}
                Some(false) | None => return,
            }
        }
    }
}

impl Host {
    /// Whether this node held the lease when it last asked.
    pub fn is_controller(&self) -> bool {
        self.follower().is_controller()
    }

    /// Acts as the controller whenever this node holds the lease.
    pub(in crate::upkeep) async fn stand_for_controller(&self) {
        let lease = self.upkeep.lease;
        let mut candidate = Candidate { host: self, answered_at: None };
        loop {
            if candidate.campaign().await == Some(true) {
                tracing::info!(path = "elected", "this node is now the controller");
                let acting = self.control_until_cut_off();
                let is_cut_off = matches!(
                    select(pin!(candidate.keep_renewing()), pin!(acting)).await,
                    Either::Right(_)
                );
                *self.shortfall.lock() = None;
                if is_cut_off {
                    tracing::warn!(
                        path = "resigned",
                        "this node reaches few of its peers, and is the controller no more"
                    );
                    self.resign().await;
                    // Each of the others asks for the lease meanwhile.
                    self.sleep(lease).await;
                }
            }
            self.sleep(lease / 2).await;
        }
    }

    /// Gives up the lease. If that fails, it runs out.
    pub(in crate::upkeep) async fn resign(&self) {
        let env = &self.node.env;
        self.follower().note_resignation();
        env.runtime.within(self.upkeep.peer_timeout, env.registry.resign(self.id())).await;
    }

    async fn control_until_cut_off(&self) {
        let (has_quota, peers) = (Notify::new(), Mutex::default());
        let acting = join(
            Controller::new(self).run(&has_quota, &peers),
            join(self.keep_vouching(), self.keep_checking_quotas(&has_quota)),
        );
        select(pin!(acting), pin!(self.until_cut_off_from(&peers))).await;
    }

    /// Done when most of the `peers` that report to the registry do not answer here. Such a controller
    /// could count no bucket, and read no clock but its own. Dead nodes are no reason to resign.
    async fn until_cut_off_from(&self, peers: &Mutex<Vec<NodeId>>) {
        let answers = |peer| self.ask_briefly(peer, Question::Probe).map(|it| it.is_some());
        let mut strikes = 0;
        for turn in 0.. {
            // If all nodes are cut off, each is the controller for long enough to judge the disks.
            let Self { upkeep, .. } = self;
            self.sleep(if strikes == 0 { upkeep.silent_after } else { upkeep.report_every }).await;
            let mut asked = peers.lock().clone();
            let first = turn % asked.len().max(1);
            asked.rotate_left(first);
            asked.truncate(WITNESSES);
            // Of two nodes, the other would do no better.
            let is_cut_off = asked.len() > 1 && (strikes > 0 || !answers(asked[0]).await) && {
                let answered = join_all(asked.iter().copied().map(answers)).await;
                answered.into_iter().filter(|&it| it).count() * 2 < asked.len()
            };
            strikes = if is_cut_off { strikes + 1 } else { 0 };
            if strikes == STRIKES {
                return;
            }
        }
    }
}
