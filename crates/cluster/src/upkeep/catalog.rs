//! A node's part in confirming the catalog.

use std::sync::Arc;

use cairn_map::{Disk, Epoch, Landmark, Map, REPLICAS};
use futures::future::try_join_all;

use super::Host;
use super::disk::Slot;
use super::host::Phase;

impl Host {
    /// Brings this node's disks and its map level, from `under` on, and gives the map's shape.
    /// `None` unless it can speak for its disks, as they may remember more than its folder.
    pub(super) async fn sync_catalogs(&self, under: Landmark) -> Option<Landmark> {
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
            let map = self.node.map();
            if self.is_witness(&map) {
                return map;
            }
            self.sleep(self.upkeep.retry_after).await;
        }
    }

    /// Whether what this node does not know counts for anything. Disks that are lost, closed or yet
    /// to get their votes back know too little, so a node with such disks needs one that votes.
    fn is_witness(&self, map: &Map) -> bool {
        let serves = |disk: &Disk| self.replica(disk.id).is_some();
        let votes = |disk: &Disk| {
            let members = disk.partitions.iter().filter_map(|id| map.members(id));
            let mut seated = members.flat_map(|it| it.disks.into_iter().take(REPLICAS));
            seated.any(|member| member.disk == disk.id && member.votes)
        };
        let is_sound =
            |disk: &Disk| disk.opened_at == Epoch(0) || (serves(disk) && disk.unsynced.is_empty());
        map.disks_of(self.id()).any(|disk| serves(disk) && votes(disk))
            || map.disks_of(self.id()).all(is_sound)
    }
}
