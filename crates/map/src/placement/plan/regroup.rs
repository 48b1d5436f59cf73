//! Bringing a cluster back to few triples, by having two disks swap seats.
//!
//! A swap leaves each disk with as many seats as before, so balancing does not undo it. Let a
//! triple of `n` partitions weigh `1 + 1/2 + ... + 1/n`. Each swap lowers the weight of all triples
//! together, so small ones empty into large ones, and swapping comes to an end.

use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Planner, Reason};
use crate::placement::fleet::DiskIndex;
use crate::placement::triples::{Triple, replaced};
use crate::{NodeId, PartitionId};

/// Swaps keep at most one disk in so many copying.
const DISKS_PER_MOVE: usize = 8;
/// How many triples are tried for each swap that could start. This bounds a plan that finds none.
const TRIES_PER_MOVE: usize = 8;
/// Of the triples that a partition could move to, only the largest few are tried.
const DESTINATIONS: usize = 4;

/// One partition of `triple` leaves the node `from` for the node `to`.
#[derive(Clone, Copy)]
struct Shift {
    triple: Triple,
    from: NodeId,
    to: NodeId,
}

impl Shift {
    fn destination(self) -> Triple {
        replaced(self.triple, self.from, self.to)
    }
}

/// The triples that were in use when the plan began.
#[derive(Default)]
struct Index {
    all: Vec<Triple>,
    partitions: FxHashMap<Triple, SmallVec<[PartitionId; 4]>>,
    of_node: FxHashMap<NodeId, Vec<Triple>>,
}

impl Planner<'_> {
    pub(super) fn regroup(&mut self) {
        let (map, fleet) = (self.map, &self.layout.fleet);
        let Some(max_triples) = self.sharing.max_triples else { return };
        let max_moves = (fleet.disks.len() / DISKS_PER_MOVE).max(2);
        let mut moves = map.moving().count();
        let is_due = moves < max_moves / 2 && map.maintenance().next().is_none();
        if !is_due || self.layout.triples() <= max_triples {
            return;
        }
        let index = self.index();
        for &triple in index.all.iter().take(max_moves * TRIES_PER_MOVE) {
            while moves + 2 <= max_moves
                && self.layout.triples() > max_triples
                && let Some([(id, disk), (other_id, other)]) = self.best_swap(&index, triple)
            {
                self.hand_over(id, disk, other, Reason::Regroup);
                self.hand_over(other_id, other, disk, Reason::Regroup);
                moves += 2;
            }
        }
    }

    /// With the smallest triples first.
    fn index(&mut self) -> Index {
        let mut index = Index::default();
        for id in (0..self.map.partition_count()).map(PartitionId) {
            let triple = self.layout.triple(id);
            let partitions = index.partitions.entry(triple).or_default();
            if partitions.is_empty() {
                index.all.push(triple);
                triple.iter().for_each(|&node| index.of_node.entry(node).or_default().push(triple));
            }
            partitions.push(id);
        }
        index.all.shuffle(&mut self.layout.fleet.random);
        index.all.sort_by_cached_key(|&triple| self.layout.triple_size(triple));
        index
    }

    /// Two seats to swap, of which the first is one of `triple`'s.
    fn best_swap(&self, index: &Index, triple: Triple) -> Option<[(PartitionId, DiskIndex); 2]> {
        // To each triple that has two of its nodes.
        let mut outward = Vec::new();
        let [a, b, c] = triple;
        for (from, stay) in [(a, [b, c]), (b, [c, a]), (c, [a, b])] {
            let near = index.of_node[&stay[0]].iter().filter(|it| it.contains(&stay[1]));
            let others = near.flatten().filter(|it| !triple.contains(it));
            let shifts = others.map(|&to| Shift { triple, from, to });
            outward.extend(shifts.filter_map(|it| Some((self.gain(it)?, it))));
        }
        outward.sort_by_key(|&(gain, _)| -gain);

        let mut swaps = Vec::new();
        for (gain, out) in outward.into_iter().take(DESTINATIONS) {
            let theirs = index.of_node[&out.to].iter();
            let theirs = theirs.filter(|it| !it.contains(&out.from) && **it != out.destination());
            for back in theirs.map(|&triple| Shift { triple, from: out.to, to: out.from }) {
                let total = self.gain(back).map(|it| it + gain).filter(|&it| it > 0);
                swaps.extend(total.map(|total| (total, out, back)));
            }
        }
        swaps.sort_by_key(|&(gain, ..)| -gain);
        swaps.into_iter().find_map(|(_, out, back)| {
            let (id, disk) = self.seats(index, out).next()?;
            let can_swap = |&(other_id, other): &_| {
                self.can_regroup(id, disk, other) && self.can_regroup(other_id, other, disk)
            };
            Some([(id, disk), self.seats(index, back).find(can_swap)?])
        })
    }

    /// By how much `shift` lowers the weight of the triples, unless it may not be made.
    fn gain(&self, shift: Shift) -> Option<i64> {
        let joined = self.layout.triple_size(shift.destination());
        let weight_of_nth = |nth: usize| (1_i64 << 32).checked_div(nth as i64);
        (1..self.sharing.max_group()).contains(&joined).then_some(())?;
        Some(weight_of_nth(self.layout.triple_size(shift.triple))? - weight_of_nth(joined + 1)?)
    }

    /// The seats that could make `shift`.
    fn seats(&self, index: &Index, shift: Shift) -> impl Iterator<Item = (PartitionId, DiskIndex)> {
        let idle = index.partitions[&shift.triple].iter().filter(|id| !self.busy[id.0 as usize]);
        let leaves = move |&disk: &DiskIndex| self.layout.fleet.node_of[disk] == shift.from;
        let seats =
            idle.filter_map(move |&id| Some((id, self.layout.row(id).into_iter().find(leaves)?)));
        seats.filter(|&(_, disk)| self.joins[disk] == 0 && self.may_join(disk, Reason::Regroup))
    }

    fn can_regroup(&self, id: PartitionId, from: DiskIndex, to: DiskIndex) -> bool {
        self.is_sound(id, from)
            && self.layout.may_replace(id, from, to)
            && self.can_start(id, from, to, Reason::Regroup)
    }
}
