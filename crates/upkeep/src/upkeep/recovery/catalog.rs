//! A node's part in confirming the catalog.

use std::pin::pin;
use std::sync::Arc;

use cairn_map::{Disk, DiskId, Epoch, Landmark, Map};
use futures::future::{select, try_join_all};

use crate::upkeep::Host;
use crate::upkeep::disk::Slot;
use crate::upkeep::host::Phase;

/// Those of a node's disks that vote in some partition. Finding them may take a pass over all their
/// partitions, so it is done once for each map, however many nodes ask.
#[derive(Default)]
pub struct Voters {
    epoch: Epoch,
    disks: Vec<DiskId>,
}

impl Host {
    /// Brings this node's disks and its map level, from `under` on, and gives the map's shape.
    /// `None` unless it can speak for its disks, as they may remember more than its folder.
    pub(in crate::upkeep) async fn sync_catalogs(&self, under: Landmark) -> Option<Landmark> {
        self.phase.until(|phase| *phase >= Phase::Running).await;
        self.slots.until(|slots| slots.values().all(Slot::has_been_tried)).await;
        self.node.catch_up(under.epoch).await;
        let map = self.until_witness().await;
        let replicas = self.replicas();
        if !map.has_passed(under) || self.disks_have_seen_more_than(&map) {
            return None;
        }
        try_join_all(replicas.iter().map(|replica| replica.catalog.sync())).await.ok()?;
        Some(self.node.peek_map().shape())
    }

    async fn until_witness(&self) -> Arc<Map> {
        loop {
            let (attached, map) = (self.server.attached.notified(), self.node.map());
            if self.is_witness(&map) {
                return map;
            }
            select(pin!(attached), pin!(self.follower().after(map.epoch()))).await;
        }
    }

    /// Whether what this node does not know counts for anything. Disks that are lost, closed or yet
    /// to get their votes back know too little, so a node with such disks needs one that votes.
    /// One that has been emptied never gets that. It answers, and whoever asks counts no catalog for it.
    fn is_witness(&self, map: &Map) -> bool {
        let mut voters = self.voters.lock();
        if voters.epoch != map.epoch() {
            tracing::trace!(path = "voters-sought");
            let disks = map.disks_of(self.id()).filter(|disk| map.votes_somewhere(disk));
            *voters = Voters { epoch: map.epoch(), disks: disks.map(|it| it.id).collect() };
        }
        let serves = |disk| self.replica(disk).is_some();
        let is_sound =
            |it: &Disk| it.opened_at == Epoch(0) || (serves(it.id) && it.unsynced.is_empty());
        voters.disks.iter().any(|&disk| serves(disk))
            || map.disks_of(self.id()).all(is_sound)
            || map.is_emptied_by_loss(self.id())
    }
}
