//! Which writes may have been given up, by the map's [record of acceptances](crate::acceptances).

use std::ops::Range;

use crate::acceptances::{Acceptance, ImageId};
use crate::{Disk, DiskId, Epoch, Map, PartitionId};

impl Map {
    /// Whether any partition is in doubt, or has had its survivors accepted.
    pub fn has_had_doubts(&self) -> bool {
        !self.doubted.is_empty() || !self.acceptances.last.is_empty()
    }

    /// When the writes were born that may have been given up in partition `id` without a look at
    /// `image`, which has `seen` no later map.
    pub fn given_up_without_image(
        &self,
        id: PartitionId,
        image: ImageId,
        seen: Epoch,
    ) -> Option<Range<Epoch>> {
        let Acceptance { at, births, .. } = self.acceptances.last.get(&id)?;
        let handed_over = self.acceptances.handed_over.get(&image).copied();
        (seen < *at && handed_over < Some(births.end)).then(|| births.clone())
    }

    /// The same for a disk that serves, and was last [`heard`](Self::has_heard_since) in that epoch.
    pub fn given_up_without_disk(
        &self,
        id: PartitionId,
        disk: DiskId,
        heard: Epoch,
    ) -> Option<Range<Epoch>> {
        let Acceptance { at, births, absent } = self.acceptances.last.get(&id)?;
        (heard < *at || absent.contains(&disk)).then(|| births.clone())
    }

    /// Whether some of the partitions of `disk` were accepted after `epoch`, and their members have all
    /// that it had of them. They may not while it has keys to hand over. Nor may they if it has fallen
    /// behind, as it does by being away at an acceptance, until they have all settled a floor.
    pub fn has_heard_since(&self, disk: &Disk, epoch: Epoch) -> bool {
        let is_later = |id: &_| self.acceptances.last.get(id).is_some_and(|it| it.at > epoch);
        let is_heard =
            |id| !disk.leftover.contains(id) && !self.awaits_floor_to_be_heard(disk, id, epoch);
        let accepted = || disk.partitions.iter().chain(disk.leftover.iter()).filter(is_later);
        !self.acceptances.last.is_empty() && accepted().next().is_some() && accepted().all(is_heard)
    }

    /// Whether `disk`, which was last `heard` in that epoch, is not heard again before the floor of
    /// partition `id` has risen.
    pub fn awaits_floor_to_be_heard(&self, disk: &Disk, id: PartitionId, heard: Epoch) -> bool {
        self.acceptances.last.get(&id).is_some_and(|it| {
            heard < it.at && it.at <= disk.fell_behind_at && self.placed(id).floor < it.births.end
        })
    }

    /// Whether a write of partition `id` from that epoch is older than a doubt that has been accepted.
    pub fn precedes_accepted_doubt(&self, id: PartitionId, epoch: Epoch) -> bool {
        epoch < self.accepted_doubt(id)
    }

    /// When the last doubt began that has been accepted in partition `id`. Zero if there was none.
    pub fn accepted_doubt(&self, id: PartitionId) -> Epoch {
        self.acceptances.last.get(&id).map_or(Epoch(0), |it| it.births.end)
    }

    pub(crate) fn note_acceptance(&mut self, id: PartitionId, doubt: Epoch) {
        let floor = self.placed(id).floor;
        let since = self.acceptances.last.get(&id).map_or(floor, |it| it.births.start.min(floor));
        let is_absent =
            |it: &&Disk| it.leftover.contains(id) && !it.partitions.contains(id) && !it.is_lost();
        let absent = self.disks().filter(is_absent).map(|it| it.id).collect();
        let acceptance = Acceptance { at: self.epoch, births: since..doubt, absent };
        self.acceptances.last.insert(id, acceptance);
    }
}
