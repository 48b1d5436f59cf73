//! Comparing a partition with both peers, so that the disk can tell a conditional write which plain
//! writes may have failed. `replica/unfinished.rs` has the reason.

use std::collections::BTreeSet;

use cairn_map::{Map, PartitionId, Presence};

use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

impl Host {
    pub(in crate::upkeep) async fn keep_comparing(&self, disk: &ServingDisk) {
        let unfinished = &disk.replica.unfinished;
        let job = self.node.disk_job("compare", disk.id(), "partitions");
        let mut backoff = self.upkeep.backoff();
        // A disk that has served a partition since it was created has missed nothing of it.
        let map = self.follower().until(|map| map.partition_count() > 0).await;
        if let Some(own) = map.disk(disk.id()).filter(|_| disk.opened_at <= map.placed_at()) {
            let founded = map.partitions_of(own).filter(|(_, it)| it.seated_at <= map.placed_at());
            unfinished.note_comparison(&map, &founded.map(|(id, _)| id).collect());
        }
        drop(map);
        loop {
            let work = self.until_seen(|map| !due(map, disk, &BTreeSet::new()).is_empty());
            self.node.env.runtime.within(self.upkeep.seal_every, work).await;
            self.sleep(backoff.next_delay()).await;
            let map = self.node.map();
            let wanted = due(&map, disk, &unfinished.fenced_off(&map));
            let (count, is_there) = (wanted.len(), |peer| !map.seated(peer).is_lost());
            job.set_left(count);
            let Some(mut compared) = self.gather(&job, disk, &map, wanted, is_there).await else {
                continue;
            };
            // The disk may have left a partition meanwhile.
            let latest = self.node.map();
            let seated_at = |map: &Map, id| map.partition(id).map(|it| it.seated_at);
            compared.retain(|&id| seated_at(&map, id) == seated_at(&latest, id));
            unfinished.note_comparison(&map, &compared);
            job.advance(compared.len());
            if compared.len() == count {
                backoff = self.upkeep.backoff();
            }
        }
    }
}

/// What is worth comparing now. A partition in which a round or a move is due waits for that.
fn due(map: &Map, disk: &ServingDisk, fenced_off: &BTreeSet<PartitionId>) -> BTreeSet<PartitionId> {
    let Some(own) = map.disk(disk.id()) else { return BTreeSet::new() };
    let is_due = |&id: &PartitionId| {
        let Some((members, partition)) = map.members(id).zip(map.partition(id)) else {
            return false;
        };
        (fenced_off.contains(&id) || disk.replica.unfinished.awaits_comparison(id, members.epoch))
            && own.is_unmarked(id)
            && partition.moving.is_none()
            && members.disks.iter().all(|it| it.is_lost() || it.presence == Presence::Up)
    };
    own.partitions.iter().filter(is_due).collect()
}
