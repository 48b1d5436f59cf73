//! The other nodes, listed once for each map, so that a request can pick a few without a pass over all.

use std::sync::Arc;

use cairn_map::{Epoch, Map, NodeId, Presence};

use super::Node;

/// The other nodes of one map.
#[derive(Default)]
pub struct Peers {
    epoch: Epoch,
    /// Those with a disk in service.
    serving: Vec<NodeId>,
    others: Vec<NodeId>,
}

impl Peers {
    fn of(own: NodeId, map: &Map) -> Self {
        let serves = |&id: &NodeId| map.disks_of(id).any(|it| it.presence == Presence::Up);
        let (serving, others) = map.node_ids().filter(|&id| id != own).partition(serves);
        Self { epoch: map.epoch(), serving, others }
    }

    /// Any one, by a `random` number.
    pub fn any(&self, random: u64) -> Option<NodeId> {
        let index = (random as usize).checked_rem(self.serving.len() + self.others.len())?;
        self.serving.iter().chain(&self.others).nth(index).copied()
    }

    /// Up to `count` that have a disk in service, and then as many that have none. They are spread
    /// evenly from a `random` one on, as neighbours may share a rack.
    pub fn sample(&self, count: usize, random: u64) -> Vec<NodeId> {
        let spread = |ids: &[NodeId]| {
            let (all, count) = (ids.len(), count.min(ids.len()));
            Vec::from_iter((0..count).map(|n| ids[(random as usize % all + n * all / count) % all]))
        };
        [spread(&self.serving), spread(&self.others)].concat()
    }
}

impl Node {
    /// The other nodes, in the newest map.
    pub fn peers(&self) -> Arc<Peers> {
        let (map, mut peers) = (self.peek_map(), self.peers.lock());
        if peers.epoch < map.epoch() {
            *peers = Arc::new(Peers::of(self.id, &map));
        }
        peers.clone()
    }
}
