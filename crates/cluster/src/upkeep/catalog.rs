//! A node's part in confirming the catalog.

use cairn_map::{Epoch, Landmark};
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
        let (map, replicas) = (self.node.map(), self.replicas());
        let has_disks = map.disks_of(self.id()).any(|it| it.opened_at > Epoch(0) && !it.is_lost());
        let is_mute = has_disks && replicas.is_empty();
        if is_mute || !map.has_passed(under) || self.disks_have_seen_more_than(&map) {
            return None;
        }
        try_join_all(replicas.iter().map(|replica| replica.catalog.sync())).await.ok()?;
        Some(self.node.peek_map().shape())
    }
}
