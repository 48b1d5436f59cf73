//! Behind records, rounds, seals and floors.

use std::collections::BTreeSet;

use super::{Applied, require};
use crate::{DiskId, Epoch, Grade, Map, NodeId, PartitionId, Presence, Refusal, Rule, Synced};

/// A disk that is behind in more partitions than this is having an outage, and is recorded as behind
/// in all of them. Otherwise the first write to each would have to wait for a record of its own.
const FEW_PARTITIONS: usize = 16;

impl Map {
    pub(super) fn mark_behind(&mut self, id: DiskId, partition: PartitionId) -> Applied {
        let disk = self.live_disk(id)?;
        require(disk.partitions.contains(partition), Refusal::Overtaken)?;
        let on_record = disk.catching_up_since.is_none() && disk.behind.contains(partition);
        require(!on_record, Refusal::AlreadySo)?;
        // Where it alone can tell what was written, a record would cast doubt on every key. No
        // write is worth that.
        let is_new = !disk.behind.contains(partition);
        require(!(is_new && self.stands_alone(partition, id)), Refusal::Overtaken)?;
        let is_outage = disk.behind.len() >= FEW_PARTITIONS;
        let others = disk.partitions.iter().filter(|&it| is_outage && self.can_spare(it, id));
        let (partitions, now) = (Vec::from_iter(others.chain([partition])), self.epoch);
        self.disk_mut(id).fall_behind(partitions, now);
        Ok(())
    }

    pub(super) fn mark_node_behind(&mut self, node: NodeId) -> Applied {
        require(self.may_mark_node_behind(node), Refusal::AlreadySo)?;
        let now = self.epoch;
        // One disk after the other, as two of them share a partition while it moves between them.
        for id in Vec::from_iter(self.disks_of(node).map(|it| it.id)) {
            let partitions = Vec::from_iter(self.spared_partitions(id));
            if !partitions.is_empty() {
                self.disk_mut(id).fall_behind(partitions, now);
            }
        }
        Ok(())
    }

    /// Whether [`Change::MarkNodeBehind`](crate::Change::MarkNodeBehind) would mark anything.
    pub fn may_mark_node_behind(&self, node: NodeId) -> bool {
        self.disks_of(node).any(|it| self.spared_partitions(it.id).next().is_some())
    }

    /// Those in which the disk `id` is not yet behind, and can be spared.
    fn spared_partitions(&self, id: DiskId) -> impl Iterator<Item = PartitionId> {
        let disk = self.seated(id);
        let is_due = move |&it: &PartitionId| {
            !disk.is_lost() && !disk.behind.contains(it) && self.can_spare(it, id)
        };
        disk.partitions.iter().filter(is_due)
    }

    /// A record that no write needs is still a risk where the peers of `id` are not both well.
    fn can_spare(&self, partition: PartitionId, id: DiskId) -> bool {
        let peers = self.placed(partition).seats.into_iter().filter(|&seat| seat != id);
        let mut peers = peers.map(|it| self.seated(it));
        peers.all(|it| it.presence == Presence::Up && it.is_unmarked(partition))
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
            self.credit(id, stamp, synced);
        }
        Ok(())
    }

    /// Whether nothing has happened since a round began that takes away from what it proved.
    pub fn stands(&self, disk: DiskId, synced: &Synced) -> bool {
        let undisturbed = |disk| self.disk(disk).is_some_and(|disk| disk.opened_at <= synced.began);
        self.partition(synced.partition).is_some_and(|it| it.seated_at <= synced.began)
            && undisturbed(disk)
            && synced.sources.iter().copied().all(undisturbed)
            && self.grade(synced.partition, disk, &synced.sources) >= Some(synced.grade)
    }

    fn credit(&mut self, id: DiskId, stamp: u64, synced: &Synced) {
        let &Synced { partition, began, grade, seal, .. } = synced;
        // Of several members in this state, the first to finish casts the doubt for all.
        if self.grade(partition, id, &synced.sources) == Some(Grade::Doubtful) {
            self.cast_doubt(partition);
        }
        let (entry, now) = (self.placed(partition), self.epoch);
        let has_horizon = self.obeys(Rule::Horizon);
        let seat = entry.seat_of(id);
        let settles = grade == Grade::Synced
            && entry.awaits_settling(id)
            && seat.is_some_and(|seat| entry.settled[seat] < seal);

        let disk = self.disk_mut(id);
        disk.unsynced.remove(partition);
        disk.rolled_back.remove(partition);
        disk.unvouched.remove(partition);
        if disk.catching_up_since.is_some_and(|since| since <= began) {
            disk.behind.remove(partition);
        }
        if settles || seat.is_none_or(|seat| entry.newcomers[seat]) {
            disk.settled_stamp = disk.settled_stamp.max(stamp);
        }

        let Some(seat) = seat else { return self.finish_move(partition) };
        self.partitions.update(partition, |entry| {
            entry.newcomers[seat] = false;
            if settles {
                entry.settled[seat] = seal.min(entry.seal);
                let settled = entry.settled.into_iter().min().unwrap_or_default();
                if settled > entry.floor {
                    match has_horizon {
                        true => entry.raise_floor(settled, now),
                        false => (entry.floor, entry.horizon) = (settled, settled),
                    }
                    // A read repair of what one of the tombstones deleted may still be on its way.
                    entry.fenced_at = now;
                }
            }
        });
        // Once its tombstones are dropped, only the floor says that those keys were deleted. So no
        // rebuilt registry may lack it.
        if self.placed(partition).floor > entry.floor {
            (self.reshaped_at, self.floor_rose_at) = (now, now);
        }
    }

    pub(super) fn regain_vote(
        &mut self,
        id: DiskId,
        began: Epoch,
        partitions: &[PartitionId],
    ) -> Applied {
        let mut fit = partitions.to_vec();
        fit.retain(|&it| self.may_vote_while_behind(it, id, began));
        require(!fit.is_empty(), Refusal::Overtaken)?;
        fit.into_iter().for_each(|it| self.disk_mut(id).unsynced.remove(it));
        Ok(())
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
        let forgotten: BTreeSet<_> = partitions.iter().copied().filter(undisturbed).collect();
        require(!forgotten.is_empty(), Refusal::Overtaken)?;
        self.restamp(id, stamp);
        for &partition in &forgotten {
            self.partitions.update(partition, |it| it.former_joiners.retain(|&disk| disk != id));
            self.acceptances.note_former_member(partition, id);
        }
        let disk = self.disk_mut(id);
        disk.settled_stamp = disk.settled_stamp.max(stamp);
        disk.leftover = disk.leftover.iter().filter(|it| !forgotten.contains(it)).collect();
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

    pub(super) fn seal_idle(&mut self, disk: DiskId, since: Epoch) -> Applied {
        require(since < self.epoch, Refusal::Overtaken)?;
        let seals = self.idle_since(self.live_disk(disk)?, since);
        require(!seals.is_empty(), Refusal::AlreadySo)?;
        seals.into_iter().try_for_each(|(id, seal)| self.seal(id, seal))
    }

    fn restamp(&mut self, id: DiskId, stamp: u64) {
        let disk = self.disk_mut(id);
        disk.stamp = disk.stamp.max(stamp);
    }
}
