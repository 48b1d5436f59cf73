//! Moving seats off disks that are full, or soon will be. Partitions differ in size, so that can
//! happen to a disk that has no more than its share of them.

use std::cmp::Reverse;

use super::{Planner, Reason};
use crate::PartitionId;
use crate::placement::fleet::DiskIndex;
use crate::placement::room::{PLANNED_FILL_PERCENT, REBUILD_FILL_PERCENT, RELIEF_FILL_PERCENT};

/// A disk that takes a seat beyond the planned fill stays so far below the one that gives it.
const RELIEF_GAP_PERCENT: u64 = 3;

impl Planner<'_> {
    /// Takes a seat from each disk that has no room for what it has missed. One at a time, as that
    /// may be room enough for all the rest.
    pub(super) fn relieve(&mut self) {
        for disk in self.obstacles.full.iter().filter_map(|&disk| self.map.disk(disk)) {
            let is_busy = |id: PartitionId| self.busy[id.0 as usize];
            if !disk.is_in_service()
                || !disk.leftover.is_empty()
                || disk.partitions.iter().any(is_busy)
            {
                continue;
            }
            let from = self.layout.fleet.index(disk.id);
            let relief = disk
                .behind
                .iter()
                .filter(|id| !self.obstacles.tried.contains(id))
                .find_map(|id| Some((id, self.roomiest_successor(id, from)?)));
            if let Some((id, to)) = relief {
                self.hand_over(id, from, to, Reason::Full);
            }
        }
    }

    /// The partition may be far larger than the estimate, so it goes where there really is most room.
    /// So may those that a disk is joining already, and each counts for an equal share of its room.
    fn roomiest_successor(&self, id: PartitionId, from: DiskIndex) -> Option<DiskIndex> {
        let layout = &self.layout;
        let able = |&to: &DiskIndex| {
            layout.may_replace(id, from, to)
                && self.fits(to, 1, REBUILD_FILL_PERCENT)
                && self.can_start(id, from, to, Reason::Full)
        };
        (0..layout.fleet.disks.len()).filter(able).min_by_key(|&to| {
            let has_reported = self.obstacles.fill_percent.contains_key(&layout.fleet.disks[to].id);
            let share_bytes =
                self.room_bytes(to, REBUILD_FILL_PERCENT) / (self.joins[to] as u64 + 1);
            (Reverse((has_reported, share_bytes)), layout.fleet.fullness(to, layout.seats(to) + 1))
        })
    }

    /// Takes one seat from each disk that is nearly full and is giving none up yet, the fullest first.
    pub(super) fn relieve_early(&mut self) {
        let fleet = &self.layout.fleet;
        let fill = |disk: DiskIndex| {
            Some((*self.obstacles.fill_percent.get(&fleet.disks[disk].id)?, disk))
        };
        let active = fleet.serving().filter(|&disk| self.layout.is_active(disk));
        let mut by_fill = Vec::from_iter(active.filter_map(fill));
        by_fill.sort_unstable_by_key(|&it| Reverse(it));
        // For each domain, the strongest claim last, or balancing would pass a seat on.
        // Each takes one seat, and then reports how large that was.
        let mut takers = vec![Vec::new(); fleet.domains];
        for &(_, disk) in &by_fill {
            if self.joins[disk] == 0 && self.may_join(disk, Reason::Filling) {
                takers[fleet.domain_of[disk]].push(disk);
            }
        }
        takers.iter_mut().for_each(|all| all.sort_by_key(|&it| Reverse(self.layout.claim(it))));
        for (percent, from) in by_fill.into_iter().take_while(|it| it.0 > RELIEF_FILL_PERCENT) {
            let within = |limit_percent| self.early_relief(from, percent, limit_percent, &takers);
            let beyond_plan = || {
                let limit_percent = (percent - RELIEF_GAP_PERCENT).min(REBUILD_FILL_PERCENT);
                (limit_percent > PLANNED_FILL_PERCENT).then(|| within(limit_percent))?
            };
            if let Some((id, to)) = within(PLANNED_FILL_PERCENT).or_else(beyond_plan) {
                takers[self.layout.domain(to)].retain(|&it| it != to);
                self.hand_over(id, from, to, Reason::Filling);
            }
        }
    }

    fn early_relief(
        &self,
        from: DiskIndex,
        fill_percent: u64,
        limit_percent: u64,
        takers: &[Vec<DiskIndex>],
    ) -> Option<(PartitionId, DiskIndex)> {
        let disk = self.layout.fleet.disks[from];
        let is_changing = self.is_giving[from] || self.joins[from] > 0 || !disk.leftover.is_empty();
        // One that has missed writes is left to `relieve`, which paces its tries.
        if is_changing || self.obstacles.outdated.contains(&disk.id) || !disk.behind.is_empty() {
            return None;
        }
        // Going by this disk's own partitions, so that a huge one is not passed round for ever.
        let used_bytes = disk.capacity_bytes / 100 * fill_percent;
        let seat_bytes = used_bytes.checked_div(disk.partitions.len() as u64)?;
        let room_bytes = |to| self.room_bytes(to, limit_percent);
        let strongest =
            |all: &Vec<_>| all.iter().copied().rfind(|&to| seat_bytes <= room_bytes(to));
        let mut takers = Vec::from_iter(takers.iter().filter_map(strongest));
        takers.sort_by_cached_key(|&to| (self.layout.claim(to), Reverse(room_bytes(to))));
        takers.first()?;

        // Sizes are not known. One that keeps turning up on full disks is likely to be what fills them.
        let mut seats =
            Vec::from_iter(disk.partitions.iter().filter(|id| !self.busy[id.0 as usize]));
        seats.sort_by_key(|id| self.obstacles.early_reliefs.get(id));
        seats.into_iter().find_map(|id| {
            let able = |&&to: &&DiskIndex| {
                self.layout.may_replace(id, from, to)
                    && self.can_start(id, from, to, Reason::Filling)
            };
            Some((id, *takers.iter().find(able)?))
        })
    }
}
