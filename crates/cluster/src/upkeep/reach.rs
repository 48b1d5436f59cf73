//! Which peers answer this node.
//!
//! A round begins by finding out who is there. After a crash of all, every disk asks at once, and
//! each question needs a new connection. So a node's disks share their probes, and only a few are
//! out at a time: a thousand handshakes that start together all time out.
//!
//! A peer that goes on reporting to the registry, and yet never answers here, is *severed* from
//! this node. Only this node can know, so it tells the controller, which gives its moves to others.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_map::{DiskId, NodeId, Presence};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Host;
use crate::Instant;
use crate::jobs::Blocker;
use crate::message::{Answer, Question};

const PROBES_AT_ONCE: usize = 16;
/// A peer is severed when it has failed to answer for so many times as long as the controller takes
/// to call a dead one silent.
const SEVERED_AFTER_SILENCES: u32 = 3;

pub(super) struct Reach {
    /// Each is held while its peer is probed.
    probes: Mutex<BTreeMap<NodeId, Arc<tokio::sync::Mutex<Probe>>>>,
    turns: Semaphore,
    /// Since when each peer that the map calls up has answered no probe.
    unanswered: Mutex<BTreeMap<NodeId, Instant>>,
}

/// The last probe of one peer.
#[derive(Default)]
struct Probe {
    ended: Option<Instant>,
    serving: Vec<DiskId>,
}

impl Reach {
    pub fn new() -> Self {
        let (probes, unanswered) = Default::default();
        Self { probes, turns: Semaphore::new(PROBES_AT_ONCE), unanswered }
    }
}

impl Host {
    /// The disks that `peer` serves; none if it does not answer.
    pub(super) async fn probe(&self, peer: NodeId) -> Vec<DiskId> {
        let asked = self.node.now();
        let probe = self.reach.probes.lock().entry(peer).or_default().clone();
        let mut probe = probe.lock().await;
        if probe.ended <= Some(asked) {
            // Peers that are known to be away would keep the turns until they time out.
            let _turn = if self.is_up(peer) { self.reach.turns.acquire().await.ok() } else { None };
            let answer = self.ask_briefly(peer, Question::Probe).await;
            let (now, mut unanswered) = (self.node.now(), self.reach.unanswered.lock());
            if answer.is_none() && self.is_up(peer) {
                unanswered.entry(peer).or_insert(now);
            } else {
                unanswered.remove(&peer);
            }
            let serving = if let Some(Answer::Serving(disks)) = answer { disks } else { vec![] };
            *probe = Probe { ended: Some(now), serving };
        }
        probe.serving.clone()
    }

    pub(super) fn severed(&self) -> Vec<NodeId> {
        let timeout = self.upkeep.silent_after * SEVERED_AFTER_SILENCES;
        let (now, unanswered) = (self.node.now(), self.reach.unanswered.lock());
        unanswered.iter().filter(|(_, since)| now - **since >= timeout).map(|it| *it.0).collect()
    }

    /// Notices when a peer answers again, even if no round has any more use for it.
    pub(super) async fn keep_probing(&self) {
        let job = self.node.job("probe", None, "silent peers");
        loop {
            self.sleep(self.upkeep.silent_after).await;
            let peers: Vec<_> = self.reach.unanswered.lock().keys().copied().collect();
            job.set_left(peers.len());
            job.wait(Blocker::Peers, join_all(peers.into_iter().map(|peer| self.probe(peer))))
                .await;
        }
    }

    fn is_up(&self, peer: NodeId) -> bool {
        self.node.peek_map().disks_of(peer).any(|disk| disk.presence == Presence::Up)
    }
}
