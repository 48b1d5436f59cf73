//! Keeping room while the cluster is too small to make up for a disk that is only away.
//!
//! Some partitions then stay at two copies however far the others are filled. What is left beyond the
//! planned fill serves better for puts, which would else be refused until the disk is back and has
//! copied its seats, and for partitions that lose a second copy.

use super::{Planner, Reason, beside};
use crate::placement::fleet::DiskIndex;
use crate::placement::room::{PLANNED_FILL_PERCENT, REBUILD_FILL_PERCENT};
use crate::{Map, PartitionId, REPLICAS};

/// Whether the disks that are not gone could be given all copies of `stored_bytes`, in any layout.
pub(super) fn could_hold(map: &Map, stored_bytes: u64) -> bool {
    let present = map.disks().filter(|disk| !disk.is_gone());
    let room_bytes: u64 = present.map(|it| it.capacity_bytes / 100 * REBUILD_FILL_PERCENT).sum();
    stored_bytes <= room_bytes / REPLICAS as u64
}

impl Planner<'_> {
    /// Whether a seat that leaves `from` may fill no disk beyond the planned fill.
    /// A member that is only silent or marked is no second loss: any restart makes it so.
    pub(super) fn must_leave_slack(
        &self,
        id: PartitionId,
        from: DiskIndex,
        reason: Reason,
    ) -> bool {
        let disks = &self.layout.fleet.disks;
        reason <= Reason::Rebuild
            && !self.could_hold_all
            && !disks[from].is_lost()
            && beside(self.layout.row(id), from).all(|disk| !disks[disk].is_gone())
    }

    /// A disk for that seat which stays within it, both by its seats and by an up-to-date report.
    pub(super) fn successor_with_slack(
        &mut self,
        id: PartitionId,
        from: DiskIndex,
    ) -> Option<DiskIndex> {
        let has_slack = |disk: DiskIndex| {
            let entry = self.layout.fleet.disks[disk];
            entry.takes(id)
                && !self.obstacles.outdated.contains(&entry.id)
                && self.fits(disk, 1, PLANNED_FILL_PERCENT)
                && self.has_room_within(disk, PLANNED_FILL_PERCENT)
        };
        let to = self.choose(beside(self.layout.row(id), from), Reason::Rebuild, has_slack).ok();
        let to = to.map(|best| {
            self.equal_on_successor(id, from, best).filter(|&it| has_slack(it)).unwrap_or(best)
        });
        self.without_room += usize::from(to.is_none());
        to
    }
}
