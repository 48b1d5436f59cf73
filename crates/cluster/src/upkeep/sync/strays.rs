//! Giving three copies to writes that were never acknowledged.
//!
//! Such a write may have reached only one or two members, and no mark in the map says so. Yet a
//! get may have shown it, and clients then rely on it as on any other.

use std::collections::BTreeMap;

use super::pull::{Crew, Pull};
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

impl Host {
    /// Copies whatever the disk's peers have that is newer. This proves nothing to the map, so it
    /// needs no epoch of its own, and what it misses is left for the next time.
    pub(in crate::upkeep) async fn gather_strays(&self, disk: &ServingDisk) -> Option<()> {
        let map = &self.node.map();
        let table = self.table_of(disk, map.partition_count()).await.ok()?;
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        for (id, partition) in map.partitions_of(map.disk(disk.id())?) {
            let peers = partition.seats.into_iter().filter(|&seat| seat != disk.id());
            for peer in peers.filter(|&peer| !map.seated(peer).is_gone()) {
                if !partition.is_joined_by(disk.id()) {
                    by_source.entry(peer).or_default().push(id);
                }
            }
        }
        for (source, partitions) in by_source {
            Pull { host: self, disk, map, table: &table, crew: &Crew::of(1), source }
                .run(&partitions)
                .await;
        }
        Some(())
    }
}
