//! Going on from a node's copy of the map, when the registry has lost its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::branches::Branches;
use crate::{Bucket, Change, Disk, DiskId, Epoch, Map, Partition, PartitionId};

/// More epochs than any copy can lag by, [leaps](crate::leaps) included. Disks may hold versions from
/// all of those.
pub(crate) const EPOCH_MARGIN: u64 = 1 << 44;
/// That of earlier releases, which made no leaps.
pub(crate) const EARLIER_EPOCH_MARGIN: u64 = 1 << 24;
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
        map.copys_trail = self.trail.clone();
        map.rebuild_skips.push(Epoch(self.epoch.0 + 1)..now);
        map.branches = Branches::anew(self);
        map.unsure_removals = self.removed_buckets.clone();
        // Disks may have objects of another history, which no operator has seen counted.
        map.additions.purged.clear();
        // An operator may have ended any of these since, and a dead node would then not be rebuilt.
        map.maintenance.clear();
        map.forget_floors_before(now);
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

    /// Whether disks may yet turn up that took the seats of partition `id` after the copy that this
    /// map was rebuilt from: during the roll call, and in a doubt under the copy's floor.
    pub fn may_lack_members(&self, id: PartitionId) -> bool {
        let has_old_floor = |it: &Partition| Epoch(0) < it.floor && it.floor < self.rebuilt_at;
        self.awaits_roll_call(id)
            || self.partition(id).is_some_and(|it| it.doubt.is_some() && has_old_floor(&it))
    }

    /// Whether that goes for any partition. Lost disks then stay in the map, as
    /// [`Self::may_have_joined_unseen`] could not tell them from those that were removed long ago.
    pub fn may_lack_any_members(&self) -> bool {
        self.unheard().next().is_some() || self.doubted().any(|id| self.may_lack_members(id))
    }

    /// Whether `disk`, which turns up with keys of partition `id`, got them after the copy that this
    /// map was rebuilt from. It shows `stamp`, and has `seen` no later map.
    pub fn may_have_joined_unseen(
        &self,
        id: PartitionId,
        disk: DiskId,
        stamp: u64,
        seen: Epoch,
    ) -> bool {
        let has_seen_the_floor = self.partition(id).is_some_and(|it| it.floor <= seen);
        self.may_lack_members(id)
            && match self.disk(disk) {
                Some(it) if it.partitions.contains(id) || it.leftover.contains(id) => false,
                // No roll-back of a lost disk is recorded.
                Some(it) => !it.is_lost() || (it.stamp <= stamp && has_seen_the_floor),
                None => self.has_skipped(disk) && has_seen_the_floor,
            }
    }

    /// What the node called `name` must tell a roll call, if the map that it had `saved` is later than
    /// the copy that this one was rebuilt from: the members that have left its partitions since.
    ///
    /// They may never have heard of that, and its own disks may have lost what they took in their place.
    pub fn leavings_known_to(&self, name: &str, saved: &Self) -> Vec<Change> {
        let node = saved.node_named(name).filter(|_| saved.epoch < self.rebuilt_at);
        let is_later = |own: &&Disk| match self.disk(own.id) {
            Some(it) => it.stamp < own.stamp,
            None => self.has_skipped(own.id),
        };
        let disks = node.into_iter().flat_map(|it| saved.disks_of(it.id)).filter(is_later);
        let mut left = BTreeMap::<_, BTreeSet<_>>::new();
        for (piece, then) in disks.flat_map(|it| saved.partitions_of(it)) {
            // A half of a partition that has split keeps the low bits of its number.
            let id = PartitionId(piece.0 % self.partition_count().max(1));
            // A later floor shows that the copy went on from an earlier rebuild.
            if self.awaits_roll_call(id)
                && self.partition(id).is_some_and(|it| it.floor <= saved.epoch)
            {
                let has_left = |&it: &_| self.may_have_left(it, saved, piece, &then);
                for disk in self.settled_members(id).filter(has_left) {
                    left.entry(disk).or_default().insert(id);
                }
            }
        }
        let recall = |(disk, ids)| Change::RecallLeaving { disk, partitions: Vec::from_iter(ids) };
        left.into_iter().map(recall).collect()
    }

    /// Whether `member` may have given up its seat on the way to the `saved` map, which has partition
    /// `id` as `then`. If that is of another history, the member may never have had the seat there.
    ///
    /// A disk forgets a partition only once its leaving is ratified. So if the copy had all that is
    /// ratified in the saved map, that still shows every leaving which the copy lacks.
    fn may_have_left(
        &self,
        member: DiskId,
        saved: &Self,
        id: PartitionId,
        then: &Partition,
    ) -> bool {
        // A copy [without access](Self::without_access) understates it by one.
        let is_understated = then.seated_at.0 == saved.ratified.0 + 1;
        let ratified = if is_understated { then.seated_at } else { saved.ratified };
        let is_seen_leaving = match saved.disk(member) {
            Some(it) => it.leftover.contains(id),
            None => member <= saved.last_disk,
        };
        then.seat_of(member).is_none()
            && (is_seen_leaving
                || !self.copys_trail.shares(&saved.trail, saved.leaps.step(ratified)))
    }

    /// Whether a rebuild passed over this id, which the map lacks. If not, its disk was removed.
    ///
    /// The gap that it lies in begins with the ids of removed disks, and the rest is whole margins.
    pub(crate) fn has_skipped(&self, disk: DiskId) -> bool {
        let ids = || self.disks().map(|it| it.id.0);
        let below = ids().filter(|&it| it < disk.0).max().unwrap_or(0);
        let above = ids().filter(|&it| it > disk.0).min().unwrap_or(self.last_disk.0 + 1);
        let gap = above.saturating_sub(below + 1);
        gap >= ID_MARGIN && (disk.0 - below) % ID_MARGIN > gap % ID_MARGIN
    }

    /// This map with no access keys and every bucket private, for a copy that is kept on a drive.
    /// That may leave the building, and may be older than a change of rights.
    pub fn without_access(&self) -> Self {
        let private = |bucket: &Bucket| {
            let mut bucket = bucket.clone();
            bucket.withdraw_privileges();
            (bucket.id, Arc::new(bucket))
        };
        let buckets = self.buckets().map(|it| private(it)).collect();
        // A rebuild takes the copy that is ratified furthest, which should be a whole one if it can.
        let ratified = Epoch(self.ratified.0.saturating_sub(1));
        // An operator may have taken that back since, too.
        let (access_keys, is_never_restored) = Default::default();
        let mut copy = Self { access_keys, is_never_restored, buckets, ratified, ..self.clone() };
        copy.withdraw_policies();
        copy
    }

    /// Whether it was rebuilt so far beyond `epoch` that it stands in for every history which led
    /// there. Two rebuilds from the same copies are not that far apart.
    pub fn is_rebuilt_beyond(&self, epoch: Epoch) -> bool {
        let is_earlier = self.rebuilt_at.0 < EPOCH_MARGIN;
        let margin = if is_earlier { EARLIER_EPOCH_MARGIN } else { EPOCH_MARGIN };
        self.rebuilt_at.0.saturating_sub(epoch.0) > margin / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterId;

    /// Otherwise one node that has lost its folder could cost the cluster all its access keys.
    #[test]
    fn a_copy_without_access_ranks_below_the_map_that_it_was_made_from() {
        let mut map = Map::new(ClusterId(1), (2, 3));
        map.apply(&[Change::Ratify { through: map.epoch() }]).expect("nothing is ratified yet");
        assert!(map.without_access().ratified() < map.ratified());
    }
}
