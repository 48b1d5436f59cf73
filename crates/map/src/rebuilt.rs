//! Going on from a node's copy of the map, when the registry has lost its own.

use std::sync::Arc;

use crate::{Bucket, DiskId, Epoch, Map, PartitionId};

/// More epochs than any copy can lag by. Disks may hold versions from all of those.
const EPOCH_MARGIN: u64 = 1 << 24;
/// Likewise for ids, which must never be used twice.
const ID_MARGIN: u32 = 1 << 12;

impl Map {
    /// This map, as the start of a new registry: far beyond its own epoch and beyond `seen`.
    ///
    /// Whatever came after this copy is forgotten, behind records included. So every disk is
    /// taken to be unsynced and behind, and nobody votes until it has had a round.
    pub fn rebuilt(&self, seen: Epoch) -> Self {
        let now = Epoch(self.epoch.max(seen).0 + EPOCH_MARGIN);
        let mut map =
            Self { epoch: now, fenced_at: now, reshaped_at: now, rebuilt_at: now, ..self.clone() };
        map.last_node.0 += ID_MARGIN;
        map.last_disk.0 += ID_MARGIN;
        map.catalog_changed_at = now;
        map.without_floors.push(Epoch(self.floor_rose_at.0 + 1)..now);
        let renewed = self.partitions().map(|(_, mut partition)| {
            partition.reseated(now);
            // Members may have dropped tombstones since, under a floor that is forgotten.
            partition.seal = now;
            partition
        });
        map.partitions = renewed.collect();
        for disk in self.disks() {
            let mut disk = disk.clone();
            disk.unsynced = disk.partitions.clone();
            // Where both its peers had yet to catch up with it, it is all that the partition has.
            // It still hears them before it votes, as they may have caught up and gone on since.
            let is_copied = |id| self.stands_alone(id, disk.id) && self.losses(id) == 0;
            let may_lag = |&id: &_| disk.behind.contains(id) || !is_copied(id);
            disk.behind = disk.partitions.iter().filter(may_lag).collect();
            disk.catching_up_since = Some(now);
            map.disks.insert(disk);
        }
        map
    }

    /// Whether `disk`, which turns up at the roll call with keys of partition `id`, got them after the
    /// copy that this map was rebuilt from. If the map lacks it, it is newer than the copy's disks
    /// and has `seen` a map as late as the floor, or else it was removed long ago.
    pub fn may_have_joined_unseen(&self, id: PartitionId, disk: DiskId, seen: Epoch) -> bool {
        let mut of_the_copy = self.disks().filter(|it| it.id.0 + ID_MARGIN <= self.last_disk.0);
        self.awaits_roll_call(id)
            && match self.disk(disk) {
                Some(it) => {
                    !it.is_lost() && !it.partitions.contains(id) && !it.leftover.contains(id)
                }
                None => {
                    of_the_copy.all(|it| it.id < disk)
                        && self.partition(id).is_some_and(|it| it.floor <= seen)
                }
            }
    }

    /// This map with no access keys and every bucket private, for a copy that is kept on a drive.
    /// That may leave the building, and may be older than a change of rights.
    pub fn without_access(&self) -> Self {
        let private = |bucket: &Bucket| {
            let (access, cors) = Default::default();
            (bucket.id, Arc::new(Bucket { access, cors, ..bucket.clone() }))
        };
        let buckets = self.buckets().map(|it| private(it)).collect();
        // A rebuild takes the copy that is ratified furthest, which should be a whole one if it can.
        let ratified = Epoch(self.ratified.0.saturating_sub(1));
        Self { access_keys: Default::default(), buckets, ratified, ..self.clone() }
    }

    /// Whether it was rebuilt so far beyond `epoch` that it stands in for every history which led
    /// there. Two rebuilds from the same copies are not that far apart.
    pub fn is_rebuilt_beyond(&self, epoch: Epoch) -> bool {
        self.rebuilt_at.0.saturating_sub(epoch.0) > EPOCH_MARGIN / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, ClusterId};

    /// Otherwise one node that has lost its folder could cost the cluster all its access keys.
    #[test]
    fn a_copy_without_access_ranks_below_the_map_that_it_was_made_from() {
        let mut map = Map::new(ClusterId(1), (2, 3));
        map.apply(&[Change::Ratify { through: map.epoch() }]).expect("nothing is ratified yet");
        assert!(map.without_access().ratified() < map.ratified());
    }
}
