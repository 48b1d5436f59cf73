//! When garbage collection runs, and on which extent: `policy` applied to the table of extents.
//!
//! It runs while there are fewer free extents than the high watermark, or much padding. The best
//! victims are entered in a reverse index together, and then scanned one by one.

use std::collections::BTreeSet;

use super::Store;
use super::extent_scan::Purpose;
use super::space::Need;
use crate::extent::{Extent, Role};
use crate::place::{ExtentId, Place};
use crate::policy::PaddingBudget;
use crate::{Control, Policy};

/// After so many ticks, the victims that were set aside are tried again.
const TICKS_ASIDE: u32 = 60;

#[derive(Default)]
pub struct Victims {
    /// How many more to take from the present reverse index before choosing afresh.
    left: usize,
    /// One extent is to be reclaimed, needed or not.
    forced: bool,
    /// The present victims were chosen for their padding, and not for lack of room.
    padded: bool,
    pub padding_budget: PaddingBudget,
    /// There was no victim, after this many checkpoints and released bytes, and whether only padded
    /// extents were looked at, and split ones too. There is no use in looking again until that changes.
    none_at: Option<(u64, u64, bool, bool)>,
    /// Extents that the disk counts as live although nothing points into them. No scan can help.
    miscounted: BTreeSet<ExtentId>,
    /// Extents whose moves would take more than they free until the index is compacted.
    unprofitable: BTreeSet<ExtentId>,
    /// Extents with a weak sector under a live chunk, which a later read may yet get right.
    aside: BTreeSet<ExtentId>,
    /// Since the last of those was found.
    ticks_aside: u32,
}

impl Victims {
    /// Gives the extents that were passed over another chance.
    pub fn reconsider(&mut self) {
        self.unprofitable.clear();
        self.none_at = None;
    }

    pub fn forget(&mut self, extent: ExtentId) {
        self.unprofitable.remove(&extent);
        self.aside.remove(&extent);
    }

    pub fn may_take(&self, extent: ExtentId) -> bool {
        !self.miscounted.contains(&extent) && !self.aside.contains(&extent)
    }

    pub fn set_aside(&mut self, extent: ExtentId) {
        self.aside.insert(extent);
        self.ticks_aside = 0;
    }

    pub fn tick(&mut self) {
        self.ticks_aside = self.ticks_aside.saturating_add(1);
        if self.ticks_aside == TICKS_ASIDE {
            self.take_back();
        }
    }

    /// Lets those that were set aside be tried again, but not within a tick. Returns whether any are.
    pub fn take_back(&mut self) -> bool {
        let is_due = self.ticks_aside > 0 && !self.aside.is_empty();
        if is_due {
            self.aside.clear();
            self.none_at = None;
        }
        is_due
    }
}

impl Store {
    /// Reclaims one extent, if any has garbage enough.
    pub fn reclaim(&mut self) {
        self.victims.forced = true;
        self.advance();
    }

    pub(super) fn should_gc_pause(&self) -> bool {
        let is_on_flash = |at: Place| self.medium.extents.is_flash(at.extent);
        self.victims.padding_budget.is_spent()
            && !self.wants_room()
            && !self.gc.scanner.at.is_some_and(is_on_flash)
            && self.flash_victim().is_none()
    }

    /// Garbage collection has copied so many `chunks`.
    pub(super) fn note_gc(&mut self, chunks: usize) {
        if self.victims.padded {
            self.victims.padding_budget.spend(chunks);
        }
        self.controls.note(if self.victims.padded { Control::PaddingGc } else { Control::Gc });
    }

    /// Takes a step towards scanning the next victim, and returns whether there was one to take.
    pub(super) fn choose_victim(&mut self) -> bool {
        if !self.wants_victim() {
            return false;
        }
        let indexing = self.gc.scanner.is_indexing();
        match self.rank(self.gc.scanner.unscanned.iter().copied()).first() {
            Some(&victim) if self.owes_compaction_reserve() && !self.pays_for_its_moves(victim) => {
                self.victims.unprofitable.insert(victim)
            }
            Some(&victim) if self.victims.left > 0 || indexing => {
                self.victims.left = self.victims.left.saturating_sub(1);
                self.victims.forced = false;
                self.stats.reclaimed_extents += 1;
                self.check_count(victim);
                self.medium.extents.unsurveyed.remove(&victim);
                if self.medium.extents[victim].role == Role::Split {
                    self.close_split(victim);
                    self.stats.reclaimed_splits += 1;
                }
                self.begin_scan(Purpose::Gc, victim);
                true
            }
            _ => !indexing && self.index_victims(),
        }
    }

    /// Notes a victim that counts as live, although the reverse index has nothing in it.
    pub(super) fn check_count(&mut self, victim: ExtentId) {
        let index = self.gc.scanner.reverse_index.iter();
        let chunk = index.flat_map(|it| it.chunks_from(Place::start_of(victim))).next();
        if chunk.is_none() && self.medium.extents[victim].usage.live_bytes > 0 {
            self.victims.miscounted.insert(victim);
        }
    }

    fn wants_victim(&self) -> bool {
        self.wants_room()
            || (self.victims.padded && self.victims.left > 0)
            || self.has_much_padding()
    }

    fn wants_room(&self) -> bool {
        self.victims.forced || self.soon_free_extents() < self.watermarks().high
    }

    fn has_much_padding(&self) -> bool {
        let (padded, free) = (self.medium.extents.padded.len(), self.medium.extents.free_count());
        padded > 0
            && PaddingBudget::is_due(&self.medium.geometry, padded, free, self.watermarks().low)
    }

    fn takes_split_victims(&self) -> bool {
        self.victims.forced || self.wants_holes_back()
    }

    pub(super) fn soon_free_extents(&self) -> u32 {
        self.medium.extents.free_count() + self.medium.extents.resetting
    }

    /// Chooses the next victims and starts on their reverse index. Returns whether there are any.
    fn index_victims(&mut self) -> bool {
        let (extents, padded) = (&self.medium.extents, !self.wants_room());
        let state =
            (self.stats.checkpoints, extents.released_bytes, padded, self.takes_split_victims());
        let mut victims = if self.victims.none_at == Some(state) {
            Vec::new()
        } else if !padded {
            self.rank(extents.iter().map(|e| e.0))
        } else if self.has_much_padding() {
            self.rank(extents.padded.iter().copied())
        } else {
            Vec::new()
        };
        let being_left = self.gc.sources();
        victims.retain(|victim| !being_left.contains(victim));
        self.victims.padded = padded && !victims.is_empty();
        if victims.is_empty() {
            // The moves in flight need the reverse index that they came from.
            if being_left.is_empty() {
                self.gc.scanner.clear();
            }
            (self.victims.none_at, self.victims.forced) = (Some(state), false);
            return false;
        }
        // By the time the better half is done, others may have overtaken the rest. That is scanned
        // while the next reverse index is built, so writers never wait for a pass over the index.
        let taken = self.begin_indexing(Purpose::Gc, victims, &being_left).len();
        self.victims.left = if padded { taken } else { taken.div_ceil(2) };
        true
    }

    /// Those of `extents` whose emptying would gain room, best first.
    fn rank(&self, extents: impl Iterator<Item = ExtentId>) -> Vec<ExtentId> {
        let (table, geometry) = (&self.medium.extents, &self.medium.geometry);
        // With no room even for deletes, only the extent that is quickest to empty will do.
        let is_short = self.soon_free_extents() < self.reserve_for(Need::Record);
        let policy = if is_short { Policy::Greedy } else { self.config.policy };
        let score = |extent: &Extent| {
            let live = extent.needed_bytes() as f64 / f64::from(geometry.extent_bytes);
            policy.score(live, table.clock - extent.usage.born)
        };
        let owes = self.owes_compaction_reserve();
        let takes_split = self.takes_split_victims();
        let gains_room = |id: &ExtentId| {
            (table[*id].role == Role::Closed || (takes_split && table[*id].role == Role::Split))
                && (1..geometry.packed_bytes().into()).contains(&table[*id].needed_bytes())
                && !table.is_flash(*id)
                && self.victims.may_take(*id)
                && !(owes && self.victims.unprofitable.contains(id))
        };
        let mut ranked: Vec<_> =
            extents.filter(gains_room).map(|id| (score(&table[id]), id)).collect();
        ranked.sort_unstable_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1)));
        ranked.into_iter().map(|(_, id)| id).collect()
    }
}

#[cfg(test)]
mod tests;
