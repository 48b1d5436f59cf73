//! Sealing old epochs, which is the first step toward garbage collection of their tombstones.

use std::collections::BTreeMap;

use cairn_map::{Change, Epoch, Map, PartitionId};

use crate::jobs::Blocker;
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

/// A partition's epoch and seal, one period ago.
type Sightings = BTreeMap<PartitionId, (Epoch, Epoch)>;

impl Host {
    /// Seals each partition that has tombstones here, at the epoch that it had one period ago.
    /// Whichever member comes first goes on doing so, and the others see that and leave it.
    pub(in crate::upkeep) async fn keep_sealing(&self, disk: &ServingDisk) {
        let job = self.node.disk_job("seal", disk.id(), "times");
        // Works out the digests before a round waits for them, and finds damage from earlier runs.
        job.attempt(Blocker::Index, self.table(disk)).await.ok();
        // Disks that started together would otherwise fence every partition at the same moment.
        self.sleep(self.some_of(self.upkeep.seal_every)).await;
        loop {
            let earlier = sightings(&self.node.map(), disk);
            self.sleep(self.upkeep.seal_every).await;
            let Ok(table) = self.table(disk).await else { continue };
            let map = self.node.map();
            let due = |(id, (epoch, seal)): (PartitionId, (Epoch, Epoch))| {
                let partition = map.partition(id)?;
                let idle = partition.seal == seal && partition.floor == seal;
                (idle && partition.doubt.is_none() && table.has_tombstones(id))
                    .then_some(Change::Seal { partition: id, seal: epoch })
            };
            let seals = earlier.into_iter().filter_map(due).collect();
            job.attempt(Blocker::Registry, self.follower().propose_each(seals)).await.ok();
        }
    }
}

fn sightings(map: &Map, disk: &ServingDisk) -> Sightings {
    let partitions = map.disk(disk.id()).into_iter().flat_map(|disk| map.partitions_of(disk));
    partitions.filter_map(|(id, it)| Some((id, (map.members(id)?.epoch, it.seal)))).collect()
}
