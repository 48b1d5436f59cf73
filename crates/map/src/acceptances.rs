//! What an operator gave up by accepting the survivors of a partition.
//!
//! The floor goes on to rise past that loss. What the members lack below it may then have been lost,
//! and not deleted. That matters only to a disk which did not hand over in time, such as a backup.

use std::ops::Range;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{Disk, DiskId, Epoch, Map, PartitionId};

/// A lost disk, or a copy of a disk: its id and a digest of the versions of its objects.
pub type ImageId = (DiskId, u64);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Acceptances {
    /// The last one of each partition, widened to cover those before it.
    last: OrdMap<PartitionId, Acceptance>,
    /// When each image began its last complete hand-over that bore on a doubt.
    handed_over: OrdMap<ImageId, Epoch>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Acceptance {
    at: Epoch,
    /// When the writes that may have been lost were born: from the floor up to the doubt.
    births: Range<Epoch>,
    /// The former members that were away, until they have handed over.
    absent: Vec<DiskId>,
}

impl Acceptances {
    pub fn split(&mut self, count: u32) {
        let halves = self.last.clone().into_iter();
        self.last.extend(halves.map(|(id, it)| (PartitionId(id.0 + count), it)));
    }

    pub fn note_image(&mut self, image: ImageId, began: Epoch) {
        let last = self.handed_over.entry(image).or_default();
        *last = began.max(*last);
    }

    pub fn note_former_member(&mut self, id: PartitionId, disk: DiskId) {
        if let Some(acceptance) = self.last.get_mut(&id) {
            acceptance.absent.retain(|&it| it != disk);
        }
    }
}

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

    /// The same for a disk that serves, and has left the partition.
    pub fn given_up_without_disk(&self, id: PartitionId, disk: DiskId) -> Option<Range<Epoch>> {
        let Acceptance { births, absent, .. } = self.acceptances.last.get(&id)?;
        absent.contains(&disk).then(|| births.clone())
    }

    /// Whether a write of partition `id` from that epoch is older than a doubt that has been accepted.
    pub fn precedes_accepted_doubt(&self, id: PartitionId, epoch: Epoch) -> bool {
        self.acceptances.last.get(&id).is_some_and(|it| epoch < it.births.end)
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
