//! Behind records, rounds, seals and floors.

use super::{Applied, require};
use crate::{DiskId, Epoch, Grade, Map, PartitionId, Refusal, Synced};

impl Map {
    pub(super) fn mark_behind(&mut self, id: DiskId) -> Applied {
        let disk = self.live_disk(id)?;
        let on_record = disk.catching_up_since.is_none() && disk.behind == disk.partitions;
        require(!on_record, Refusal::AlreadySo)?;
        let now = self.epoch;
        let disk = self.disk_mut(id);
        disk.behind = disk.partitions.clone();
        disk.fell_behind_at = now;
        disk.catching_up_since = None;
        Ok(())
    }

    pub(super) fn begin_round(&mut self, id: DiskId, opened_at: Epoch) -> Applied {
        require(self.running_disk(id, opened_at)?.catching_up_since.is_none(), Refusal::AlreadySo)?;
        let now = self.epoch;
        let disk = self.disk_mut(id);
        disk.fenced_at = now;
        disk.catching_up_since = Some(now);
        Ok(())
    }

    pub(super) fn finish_round(
        &mut self,
        id: DiskId,
        opened_at: Epoch,
        stamp: u64,
        synced: &[Synced],
    ) -> Applied {
        self.running_disk(id, opened_at)?;
        let standing: Vec<_> = synced.iter().filter(|synced| self.stands(id, synced)).collect();
        require(!standing.is_empty(), Refusal::Overtaken)?;
        self.restamp(id, stamp);
        for synced in standing {
            self.credit(id, synced);
        }
        Ok(())
    }

    /// Whether nothing has happened since a round began that takes away from what it proved.
    fn stands(&self, disk: DiskId, synced: &Synced) -> bool {
        let undisturbed = |disk| self.disk(disk).is_some_and(|disk| disk.opened_at <= synced.began);
        self.partition(synced.partition).is_some_and(|it| it.seated_at <= synced.began)
            && undisturbed(disk)
            && synced.sources.iter().copied().all(undisturbed)
            && self.grade(synced.partition, disk, &synced.sources) >= Some(synced.grade)
    }

    fn credit(&mut self, id: DiskId, synced: &Synced) {
        let &Synced { partition, began, grade, seal, .. } = synced;
        if grade == Grade::Promoted {
            return self.partitions.update(partition, |entry| entry.promoted = true);
        }
        let disk = self.disk_mut(id);
        disk.voteless.remove(partition);
        if grade >= Grade::CaughtUp && disk.catching_up_since.is_some_and(|since| since <= began) {
            disk.behind.remove(partition);
        }
        if grade == Grade::Synced {
            disk.unsynced.remove(partition);
        }

        let now = self.epoch;
        let Some(seat) = self.placed(partition).seat_of(id) else {
            return self.finish_move(partition);
        };
        self.partitions.update(partition, |entry| {
            entry.newcomers[seat] = false;
            if grade == Grade::Synced && entry.awaits_settling(id) {
                entry.settled[seat] = entry.settled[seat].max(seal.min(entry.seal));
                let settled = entry.settled.into_iter().min().unwrap_or_default();
                if settled > entry.floor {
                    entry.floor = settled;
                    // A write-back of what one of the tombstones deleted may still be on its way.
                    entry.fenced_at = now;
                }
            }
        });
    }

    pub(super) fn forgot(
        &mut self,
        id: DiskId,
        opened_at: Epoch,
        stamp: u64,
        began: Epoch,
        partitions: &[PartitionId],
    ) -> Applied {
        self.running_disk(id, opened_at)?;
        // The disk may have joined and left again since, if this comes twice.
        let undisturbed = |&id: &_| self.partition(id).is_some_and(|it| it.seated_at <= began);
        let forgotten: Vec<_> = partitions.iter().copied().filter(undisturbed).collect();
        require(!forgotten.is_empty(), Refusal::Overtaken)?;
        self.restamp(id, stamp);
        let disk = self.disk_mut(id);
        forgotten.into_iter().for_each(|partition| disk.leftover.remove(partition));
        Ok(())
    }

    pub(super) fn fence_partition(&mut self, id: PartitionId, epoch: Epoch) -> Applied {
        require(self.known_partition(id)?.fenced_at <= epoch, Refusal::AlreadySo)?;
        let now = self.epoch;
        self.partitions.update(id, |partition| partition.fenced_at = now);
        Ok(())
    }

    pub(super) fn seal(&mut self, id: PartitionId, seal: Epoch) -> Applied {
        require(self.known_partition(id)?.seal < seal, Refusal::AlreadySo)?;
        let now = self.epoch;
        require(seal < now, Refusal::Overtaken)?;
        self.partitions.update(id, |partition| {
            partition.seal = seal;
            partition.fenced_at = now;
        });
        Ok(())
    }

    fn restamp(&mut self, id: DiskId, stamp: u64) {
        let disk = self.disk_mut(id);
        disk.stamp = disk.stamp.max(stamp);
    }
}
