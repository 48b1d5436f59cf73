//! Which peers answer this node.
//!
//! A round begins by finding out who is there. After a crash of all, every disk asks at once, and
//! each question needs a new connection. So a node's disks share their probes, and only a few are
//! out at a time: a thousand handshakes that start together all time out.
//!
//! A peer also says how far it knows the map to have come. If the registry lacks that, it has been
//! restored from a backup and may have lost behind records, so no disk may get a vote on its word.
//!
//! A peer that goes on reporting to the registry, and yet never answers here, is *severed* from
//! this node. Only this node can know, so it tells the controller, which gives its moves to others.
//! A node that is severed from most of its peers is treated as a dead one is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cairn_map::{DiskId, Epoch, NodeId, Presence, registry};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Host;
use crate::Instant;
use crate::jobs::Blocker;
use crate::message::{Answer, Knowledge, Question};

const PROBES_AT_ONCE: usize = 16;
/// A peer is severed when it has failed to answer for so many times as long as the controller takes
/// to call a dead one silent.
const SEVERED_AFTER_SILENCES: u32 = 3;

pub struct Reach {
    /// Each is held while its peer is probed.
    probes: Mutex<BTreeMap<NodeId, Arc<tokio::sync::Mutex<Probe>>>>,
    turns: Semaphore,
    /// Since when each peer that the map calls up has answered no probe.
    unanswered: Mutex<BTreeMap<NodeId, Instant>>,
}

/// The last probe of one peer.
#[derive(Clone, Default)]
struct Probe {
    ended: Option<Instant>,
    serving: Vec<DiskId>,
    known: Knowledge,
    /// When the registry had last been rebuilt, by this node's map.
    rebuilt_at: Epoch,
    /// The peer's latest opening when it was asked.
    opening: Option<Epoch>,
}

impl Reach {
    pub fn new() -> Self {
        let (probes, unanswered) = Default::default();
        Self { probes, turns: Semaphore::new(PROBES_AT_ONCE), unanswered }
    }
}

impl Host {
    /// The disks that `peers` serve. `None` if one of them knows of a map that the registry lacks.
    pub(super) async fn probe_all(
        &self,
        mut peers: BTreeSet<NodeId>,
    ) -> Result<Option<BTreeSet<DiskId>>, registry::Error> {
        // Each node starts with those after itself, or all would dial the same few at once.
        let later = peers.split_off(&self.id());
        let peers = Vec::from_iter(later.into_iter().chain(peers));
        let probes = join_all(peers.iter().map(|&peer| self.probe(peer))).await;
        // One that is down holds up all the answers, and others may have opened meanwhile. A round
        // without those would have to name each of their partitions in its record.
        let renew = async |(peer, probe): (NodeId, Probe)| {
            if probe.opening < self.latest_opening(peer) { self.probe(peer).await } else { probe }
        };
        let probes = join_all(peers.into_iter().zip(probes).map(renew)).await;
        let are_covered = || probes.iter().all(|probe| self.follower().covers(&probe.known));
        if !are_covered() {
            // A peer may only have heard of the latest change first.
            self.follower().refresh().await?;
            if !are_covered() {
                tracing::debug!(path = "peer-knows-more");
                return Ok(None);
            }
        }
        Ok(Some(probes.into_iter().flat_map(|probe| probe.serving).collect()))
    }

    /// What this node tells those who probe it.
    pub(super) fn knowledge(&self) -> Knowledge {
        let mut seen = self.seen_by_disks.lock().clone();
        // The disk that saw it may have been replaced since.
        self.slots.read(|slots| {
            seen.retain(|path, _| {
                slots.get(path).is_some_and(|it| it.has_task && !it.is_serving())
            });
        });
        let positions = self.follower().known_positions();
        Knowledge { positions, seen_by_disks: seen.into_values().collect() }
    }

    /// A peer that does not answer serves nothing. What it last said of the map stands until the
    /// registry is rebuilt, or one lost answer would let a round go on without it.
    async fn probe(&self, peer: NodeId) -> Probe {
        let asked = self.node.now();
        let probe = self.reach.probes.lock().entry(peer).or_default().clone();
        let mut probe = probe.lock().await;
        if probe.ended <= Some(asked) {
            // Peers that are known to be away would keep the turns until they time out.
            let _turn = if self.is_up(peer) { self.reach.turns.acquire().await.ok() } else { None };
            let opening = self.latest_opening(peer);
            let answer = self.ask_briefly(peer, Question::Probe).await;
            let (now, mut unanswered) = (self.node.now(), self.reach.unanswered.lock());
            // A severed peer that has been called silent for it must not seem to have been mended.
            let is_severed = unanswered.get(&peer).is_some_and(|&it| self.is_long(now - it));
            let counts =
                self.is_up(peer) || (is_severed && self.node.peek_map().node(peer).is_some());
            if answer.is_none() && counts {
                unanswered.entry(peer).or_insert(now);
            } else {
                unanswered.remove(&peer);
            }
            let rebuilt_at = self.node.peek_map().rebuilt_at();
            let (serving, known) = match answer {
                Some(Answer::Serving(disks, known)) => (disks, known),
                _ if probe.rebuilt_at == rebuilt_at => (Vec::new(), probe.known.clone()),
                _ => Default::default(),
            };
            *probe = Probe { ended: Some(now), serving, known, rebuilt_at, opening };
        }
        probe.clone()
    }

    pub(super) fn severed(&self) -> Vec<NodeId> {
        let (now, unanswered) = (self.node.now(), self.reach.unanswered.lock());
        unanswered.iter().filter(|(_, since)| self.is_long(now - **since)).map(|it| *it.0).collect()
    }

    fn is_long(&self, unanswered_for: Duration) -> bool {
        unanswered_for >= self.upkeep.silent_after * SEVERED_AFTER_SILENCES
    }

    /// Notices when a peer answers again, even if no round has any more use for it. For each that does
    /// not, one more is tried, so that a node soon knows if it is cut off from most. While all seem to
    /// answer, its neighbour is tried, as an idle node would otherwise never find out.
    pub(super) async fn keep_probing(&self) {
        let job = self.node.job("probe", None, "silent peers");
        loop {
            self.nap(self.upkeep.silent_after).await;
            let mut peers: Vec<_> = self.reach.unanswered.lock().keys().copied().collect();
            job.set_left(peers.len());
            if peers.is_empty() {
                peers.extend(self.neighbour());
            } else {
                let mut others: Vec<_> = self.node.map().node_ids().collect();
                others.retain(|&it| it != self.id() && !peers.contains(&it) && self.is_up(it));
                others.sort_by_cached_key(|_| self.node.env.runtime.random());
                others.truncate(peers.len());
                peers.extend(others);
            }
            job.wait(Blocker::Peers, join_all(peers.into_iter().map(|peer| self.probe(peer))))
                .await;
        }
    }

    /// The next node that is up, if this one is. It seldom changes, so it takes only one connection.
    fn neighbour(&self) -> Option<NodeId> {
        let (map, own) = (self.node.map(), self.id());
        let (later, earlier) =
            (map.node_ids().filter(|&it| it > own), map.node_ids().filter(|&it| it < own));
        later.chain(earlier).find(|&it| self.is_up(it)).filter(|_| self.is_up(own))
    }

    /// Whether enough nodes to ratify a change seem to be there. Those with no disk that is up are asked.
    pub(super) async fn has_majority(&self) -> bool {
        let map = self.node.map();
        if map.is_majority(|node| self.is_up(node)) {
            return true;
        }
        let asked = map
            .node_ids()
            .filter(|&node| !self.is_up(node))
            .map(|node| async move { self.ask_briefly(node, Question::Probe).await.map(|_| node) });
        let answered: BTreeSet<_> = join_all(asked).await.into_iter().flatten().collect();
        map.is_majority(|node| self.is_up(node) || answered.contains(&node))
    }

    fn latest_opening(&self, peer: NodeId) -> Option<Epoch> {
        self.node.peek_map().disks_of(peer).map(|disk| disk.opened_at).max()
    }

    fn is_up(&self, peer: NodeId) -> bool {
        self.node.peek_map().disks_of(peer).any(|disk| disk.presence == Presence::Up)
    }
}
