//! What a rebuilt map keeps of the histories that it stands in for. `divergence.rs` has the rules.

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::checksum::{Sum, Table};
use crate::{DiskId, Epoch, PartitionId, PartitionSet, Timeline};

/// One history, and what disks have of its writes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// Which history.
    pub timeline: Timeline,
    /// For each partition, the last epoch of that history in which it was written.
    #[serde(deserialize_with = "crate::timeline::entry_by_entry")]
    pub written: OrdMap<PartitionId, Epoch>,
}

impl Branch {
    /// The partitions that were written after `epoch`.
    pub(crate) fn written_after(&self, epoch: Epoch) -> impl Iterator<Item = PartitionId> {
        self.written.iter().filter(move |(_, at)| **at > epoch).map(|(&id, _)| id)
    }

    pub(crate) fn conflicts_with(&self, other: &Self) -> bool {
        let parting = self.timeline.last_shared(&other.timeline);
        self.written_after(parting).any(|id| other.written.get(&id) > Some(&parting))
    }
}

/// A diverged disk: the id on its label, and where its timeline ends. Two drives may have one id.
pub type DivergedDisk = (DiskId, Epoch);

/// What a map knows of the histories before its last rebuild.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Branches {
    /// Of the copy that was rebuilt from. Partitions are named as they were then.
    pub(crate) partition_count: u32,
    /// No two conflict. The first is the copy's own.
    pub(crate) admitted: Vector<Branch>,
    /// When each diverged disk cast its doubt, and where. This outlasts further rebuilds.
    pub(crate) diverged: OrdMap<DivergedDisk, (Epoch, PartitionSet)>,
}

impl Branches {
    /// Which branch shares most with `timeline`, and up to which epoch.
    pub(crate) fn nearest(&self, timeline: &Timeline) -> Option<(usize, Epoch)> {
        let shared = self.admitted.iter().map(|it| it.timeline.last_shared(timeline));
        shared.enumerate().rev().max_by_key(|&(_, epoch)| epoch)
    }
}

/// Timelines are long, so only their ends count. Nearly every disk adds to the first branch.
impl Table for Branches {
    fn compare(&self, after: &Self, sum: &mut Sum) {
        let ends = |it: &Self| Vec::from_iter(it.admitted.iter().map(|it| it.timeline.last));
        let written =
            |it: &Self| it.admitted.front().map(|it| it.written.clone()).unwrap_or_default();
        sum.value(&self.partition_count, &after.partition_count);
        sum.value(&ends(self), &ends(after));
        sum.map(&written(self), &written(after));
        sum.map(&self.diverged, &after.diverged);
    }
}
