//! Moving seats from the disks that have more than their share.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::Rng;

use super::{Planner, Reason, beside};
use crate::PartitionId;
use crate::placement::fleet::DiskIndex;
use crate::placement::layout::Claim;
use crate::placement::room::PLANNED_FILL_PERCENT;
use crate::placement::triples::replaced;

impl Planner<'_> {
    /// Takes seats from the fullest disk, until no disk has one that another claims more strongly.
    pub(super) fn balance(&mut self) {
        // A plan that counted on these would leave the others uneven, and differently each time.
        for disk in 0..self.gained.len() {
            if self.room_bytes(disk, PLANNED_FILL_PERCENT) < self.partition_bytes {
                self.layout.withdraw(disk);
            }
        }
        let disks = (0..self.gained.len()).filter(|&disk| self.layout.is_active(disk));
        // Among equals, those go first that took a seat in a rebuild, and can now give it back.
        let stray = |disk| Some(Reverse(self.fitting_seat(disk, self.rival(disk)?.1)?.0));
        let mut holders =
            BinaryHeap::from_iter(disks.map(|it| (self.layout.hold(it), stray(it), it)));
        while let Some((hold, _, from)) = holders.pop() {
            if hold != self.layout.hold(from) {
                continue;
            }
            if let Some(((_, to), id)) = self.weakest_seat(from) {
                self.hand_over(id, from, to, Reason::Balance);
                holders.extend([from, to].map(|disk| (self.layout.hold(disk), None, disk)));
            }
        }
    }

    /// The seat of `holder` that is claimed most strongly, if that beats its hold. Among equals,
    /// one that can move now, picked at random so that the taker gets peers from everywhere.
    fn weakest_seat(&mut self, holder: DiskIndex) -> Option<(Claim, PartitionId)> {
        let hold = self.layout.hold(holder);
        let (strongest, taker) = self.rival(holder)?;
        if let Some((_, id)) = self.fitting_seat(holder, taker) {
            return Some(((strongest, taker), id));
        }
        let held = self.layout.fleet.disks[holder].partitions.as_slice();
        let (before, after) = held.split_at(self.layout.fleet.random.random_range(0..=held.len()));

        let mut best = None;
        for &id in after.iter().chain(before).chain(&self.gained[holder]) {
            let row = self.layout.row(id);
            let claim = || self.layout.best_claim(beside(row, holder), |_| true);
            let Some(claim) = row.contains(&holder).then(claim).flatten() else { continue };
            let rank = (claim.0, !self.can_start(id, holder, claim.1, Reason::Balance));
            if claim.0 < hold && best.is_none_or(|(best, _)| rank < best) {
                best = Some((rank, (claim, id)));
                if claim.0 == strongest && (!rank.1 || !self.may_join(claim.1, Reason::Balance)) {
                    break;
                }
            }
        }
        best.map(|(_, seat)| seat)
    }

    /// The strongest claim to any seat of `holder`, if that beats its hold.
    fn rival(&self, holder: DiskIndex) -> Option<Claim> {
        self.layout.best_rival(holder).filter(|claim| claim.0 < self.layout.hold(holder))
    }

    /// A seat that `holder` can give to `taker` now, and that makes no new triple. Of those, the one
    /// that leaves the smallest triple, with the size of that.
    fn fitting_seat(&self, holder: DiskIndex, taker: DiskIndex) -> Option<(usize, PartitionId)> {
        let (layout, nodes) = (&self.layout, &self.layout.fleet.node_of);
        if self.sharing.max_triples.is_none() || !self.may_join(taker, Reason::Balance) {
            return None;
        }
        let held = &layout.fleet.disks[holder].partitions;
        let fits = |&id: &PartitionId| {
            let joined = replaced(layout.triple(id), nodes[holder], nodes[taker]);
            layout.may_replace(id, holder, taker)
                && (1..self.sharing.max_group()).contains(&layout.triple_size(joined))
                && self.can_start(id, holder, taker, Reason::Balance)
        };
        held.iter().filter(fits).map(|id| (layout.triple_size(layout.triple(id)), id)).min()
    }
}
