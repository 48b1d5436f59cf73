//! What an operator gave up by accepting the survivors of a partition.
//!
//! The floor goes on to rise past that loss. What the members lack below it may then have been lost,
//! and not deleted. That matters only to a disk which did not hand over in time, such as a backup.

use std::ops::Range;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{DiskId, Epoch, PartitionId};

/// A lost disk, or a copy of a disk: its id and a digest of the versions of its objects.
pub type ImageId = (DiskId, u64);

/// What stands for the unreadable copies that `disk` keeps of a partition which it has left.
pub(crate) fn remains(disk: DiskId, id: PartitionId) -> ImageId {
    // Any digest would do that no real image has. An empty one has zero.
    (disk, !u64::from(id.0))
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Acceptances {
    /// The last one of each partition, widened to cover those before it.
    pub last: OrdMap<PartitionId, Acceptance>,
    /// When each image began its last complete hand-over that bore on a doubt, or that left only
    /// [`remains`].
    pub handed_over: OrdMap<ImageId, Epoch>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Acceptance {
    pub at: Epoch,
    /// When the writes that may have been lost were born: from the floor up to the doubt.
    pub births: Range<Epoch>,
    /// The former members that were away, until they have handed over.
    pub absent: Vec<DiskId>,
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
        self.handed_over.remove(&remains(disk, id));
        if let Some(acceptance) = self.last.get_mut(&id) {
            acceptance.absent.retain(|&it| it != disk);
        }
    }
}
