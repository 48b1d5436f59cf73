//! When a disk may put off handing over the partitions that it has left.

use super::room::PLANNED_FILL_PERCENT;
use crate::{DiskId, Map, Presence};

/// A disk keeps fewer leftovers than one for so many of its partitions.
const PARTITIONS_PER_LEFTOVER: usize = 8;

impl Map {
    /// Whether `disk` has only a few leftovers, and nobody needs them or their room.
    /// This decides only when they are handed over.
    pub fn may_keep_leftovers(&self, disk: DiskId, fill_percent: impl FnOnce() -> u64) -> bool {
        let Some(disk) = self.disk(disk).filter(|it| it.is_in_service()) else { return false };
        let is_whole = |id| {
            let is_sound = |seat| {
                let member = self.seated(seat);
                member.presence == Presence::Up && member.is_unmarked(id)
            };
            self.partition(id)
                .is_some_and(|it| it.doubt.is_none() && it.seats.into_iter().all(is_sound))
        };
        (1..disk.partitions.len() / PARTITIONS_PER_LEFTOVER).contains(&disk.leftover.len())
            && !self.may_lack_any_members()
            && disk.leftover.iter().all(is_whole)
            && fill_percent() < PLANNED_FILL_PERCENT
    }
}
