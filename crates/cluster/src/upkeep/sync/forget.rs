//! Dropping entries that are no longer needed: tombstones below the floor, and all the keys of
//! partitions that the disk has left.

use std::collections::BTreeMap;

use cairn_map::{Change, Epoch, Map, PartitionId};
use cairn_store::{Key, Stat};
use futures::future::try_join_all;

use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

/// The floors that the disk's tombstones have been dropped up to.
type Floors = BTreeMap<PartitionId, Epoch>;

impl Host {
    pub(in crate::upkeep) async fn keep_forgetting(&self, disk: &ServingDisk) {
        let has_leftovers =
            |map: &Map| map.disk(disk.id()).is_some_and(|it| !it.leftover.is_empty());
        let mut dropped = Floors::new();
        let mut backoff = self.upkeep.backoff();
        loop {
            // Leftovers take room and bar the disk from their partitions, but tombstones can wait.
            let leftovers = self.follower().until(has_leftovers);
            self.node.env.runtime.within(self.upkeep.seal_every / 2, leftovers).await;
            self.sleep(backoff.next_delay()).await;
            if let Some(floors) = self.forget(disk, &dropped).await {
                dropped = floors;
                backoff = self.upkeep.backoff();
            }
        }
    }

    /// One pass over the index, unless the digests show that it would find nothing.
    async fn forget(&self, disk: &ServingDisk, dropped: &Floors) -> Option<Floors> {
        let map = self.node.map();
        let entry = map.disk(disk.id())?;
        disk.replica.drain().await.ok()?;
        let table = self.table_of(disk, map.partition_count()).await.ok()?;
        let floors: Floors = map.partitions_of(entry).map(|(id, it)| (id, it.floor)).collect();
        let risen = |(id, floor): (&PartitionId, &Epoch)| {
            *floor > dropped.get(id).copied().unwrap_or_default() && table.has_tombstones(*id)
        };
        let worthwhile =
            floors.iter().any(risen) || entry.leftover.iter().any(|id| table.entries(id) > 0);

        let mut from = worthwhile.then(Key::new);
        while let Some(start) = from {
            // A floor rests on the shape too, since rounds pass over the keys of removed buckets.
            self.node.secure(map.shape()).await.ok()?;
            self.node.archive_through(map.epoch()).await.ok()?;
            let page = self.browse(disk, None, start, |_| true).await.ok()?;
            // An earlier word that they were forgotten may have reached the map only now, and the
            // disk have joined again. Whatever it took in since shows under a map that says so.
            let latest = self.node.map();
            let still_left = &latest.disk(disk.id())?.leftover;
            let needless = |(key, stat): &(Key, Stat)| {
                table.partition_of(key).is_some_and(|id| match floors.get(&id) {
                    Some(&floor) => !crate::replica::counts(stat, floor),
                    None => entry.leftover.contains(id) && still_left.contains(id),
                })
            };
            if latest.partition_count() != map.partition_count() {
                return None;
            }
            let forget = |(key, stat): (Key, Stat)| {
                tracing::trace!(path = "entry-forgotten");
                disk.replica.store.forget(key, stat.version)
            };
            try_join_all(page.entries.into_iter().filter(needless).map(forget)).await.ok()?;
            from = page.next;
        }

        if !entry.leftover.is_empty() {
            disk.replica.unfinished.leave(entry.leftover.iter());
            let stamp = disk.vouch(&self.node).await.ok()?;
            let (began, partitions) = (map.epoch(), entry.leftover.iter().collect());
            let (disk, opened_at) = (disk.id(), disk.opened_at);
            self.ensure(Change::Forgot { disk, opened_at, stamp, began, partitions }).await.ok()?;
        }
        Some(floors)
    }
}
