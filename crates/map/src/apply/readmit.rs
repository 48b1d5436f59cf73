//! Taking back a lost disk that has turned up again.
//!
//! Such a disk usually hands over its keys and is formatted. But it may stand in the only place
//! where a member could be, as when every drive was replaced and is then restored from a backup.

use std::sync::Arc;

use super::{Applied, require};
use crate::{Disk, DiskId, Level, Loss, Map, PartitionId, Presence, REPLICAS, Refusal};

/// More than a disk raises its stamp by between two backups. The map has forgotten how far a removed
/// disk came, and a later image of it must still be found old.
const STAMP_MARGIN: u64 = 1 << 22;

impl Map {
    /// Whether `disk` is lost, though not by an operator's word, and could fill a lost seat in a
    /// partition that it has held, and that is in doubt or has too few members to hand over to.
    /// One that was only taken for blank is also wanted in a seat that nobody else has filled.
    pub fn may_readmit(&self, disk: DiskId) -> bool {
        self.disk(disk).is_some_and(|disk| {
            // It gets back all the seats that it still has, and a reseating may have passed it by.
            let mut peers = self.partitions_of(disk).flat_map(|(_, it)| it.seats);
            matches!(disk.presence, Presence::Lost(Loss::Blank | Loss::Failed))
                && (self.is_needed_back(disk) || self.is_missed(disk))
                && peers.all(|it| self.seated(it).is_lost() || self.seated(it).node != disk.node)
        })
    }

    /// Whether lost `disk` has held a partition that is in doubt, or has too few members without it.
    fn is_needed_back(&self, disk: &Disk) -> bool {
        let mut held = disk.partitions.iter().chain(disk.leftover.iter());
        held.any(|id| self.vacancy_for(disk, id).is_some())
    }

    /// A clone of its node may have lacked it, or its drive have read as zeros.
    fn is_missed(&self, disk: &Disk) -> bool {
        self.active_level() >= Level::FOURTH
            && disk.presence == Presence::Lost(Loss::Blank)
            && self.disk_at(disk.node, &disk.path).is_none()
            && !disk.draining
            && !disk.partitions.is_empty()
            && self.partitions_of(disk).all(|(_, it)| it.moving.is_none())
    }

    /// [The same](Self::may_readmit) for a `disk` that was replaced and removed, and whose image has been put over the lost
    /// disk `displaced`. It could fill the seats that this one leaves.
    pub fn may_reinstate(&self, disk: DiskId, displaced: DiskId) -> bool {
        let was_removed =
            self.disk(disk).is_none() && disk <= self.last_disk && !self.has_skipped(disk);
        let is_needed = |it: &Disk| {
            matches!(it.presence, Presence::Lost(Loss::Blank | Loss::Failed))
                && it.partitions.iter().any(|id| self.vacancy_for(it, id).is_some())
        };
        was_removed && !self.may_lack_any_members() && self.disk(displaced).is_some_and(is_needed)
    }

    pub(super) fn reinstate(&mut self, id: DiskId, stamp: u64, displaced: DiskId) -> Applied {
        require(self.may_reinstate(id, displaced), Refusal::Overtaken)?;
        let Disk { node, path, capacity_bytes, presence, partitions: leftover, .. } =
            self.seated(displaced).clone();
        let owner = Arc::make_mut(self.nodes.get_mut(&node).ok_or(Refusal::NoSuchNode(node))?);
        owner.disks.push(id);
        let new = Disk::new(id, node, path, capacity_bytes);
        self.disks.insert(Disk { presence, leftover, stamp: stamp + STAMP_MARGIN, ..new });
        self.readmit(id, stamp)
    }

    /// The lost seat that `disk` could have in partition `id`, if that needs it.
    fn vacancy_for(&self, disk: &Disk, id: PartitionId) -> Option<usize> {
        let partition = self.placed(id);
        let member = |seat: usize| self.seated(partition.seats[seat]);
        let is_apart = |seat| (0..REPLICAS).all(|it| it == seat || member(it).node != disk.node);
        let is_open =
            (partition.doubt.is_some() || self.losses(id) > 1) && partition.moving.is_none();
        (0..REPLICAS).find(|&seat| is_open && member(seat).is_lost() && is_apart(seat))
    }

    pub(super) fn readmit(&mut self, id: DiskId, stamp: u64) -> Applied {
        require(self.may_readmit(id), Refusal::Overtaken)?;
        let (disk, now) = (self.seated(id).clone(), self.epoch);
        for partition in disk.leftover.iter().filter(|&it| !disk.partitions.contains(it)) {
            let Some(seat) = self.vacancy_for(&disk, partition) else { continue };
            let vacating = self.placed(partition).seats[seat];
            self.disk_mut(vacating).leave(partition);
            self.partitions.update(partition, |entry| {
                entry.seats[seat] = id;
                entry.reseated(now);
            });
            self.disk_mut(id).partitions.insert(partition);
            self.probation.insert((partition, id), now);
        }
        // Nothing is known of its age, so it is older than anything that it has told the map.
        let unseen = disk.stamp.max(stamp) + 1;
        let entry = self.disk_mut(id);
        (entry.presence, entry.stamp, entry.settled_stamp) = (Presence::Silent, unseen, unseen);
        self.roll_back(id, disk.opened_at, stamp)
    }
}
