//! Applies the [`CompactionReserve`](crate::policy::CompactionReserve) to the store.
//!
//! Moves grow the index, which only a compaction shrinks. So while the reserve is lent, garbage
//! collection passes over extents whose moves would take more room than they free.

use super::Store;
use super::space::Need;
use crate::Control;
use crate::place::{ExtentId, Place};
use crate::policy::Demand;
use crate::tuning::{INDEX_WEIGHT, VALUE_BYTES};

impl Store {
    pub(super) fn compaction_demand(&self) -> Demand {
        let run_bytes: u64 = self.index.runs.iter().map(|run| run.bytes).sum();
        let spoken_for = self.used_bytes() - self.holds.reserved_bytes
            + 2 * (run_bytes + self.index.unwritten_bytes())
            + INDEX_WEIGHT * self.index.tally.bytes;
        let garbage_bytes = self.capacity_bytes().saturating_sub(spoken_for);
        let whole = self.index_extents_for(self.index.tally.bytes);
        Demand {
            clock: self.medium.extents.clock,
            whole: whole.saturating_sub(self.compactions.extents()),
            promised: self.compactions.promised_extents(),
            garbage: (garbage_bytes / u64::from(self.medium.geometry.extent_bytes)) as u32,
        }
    }

    /// Whether a compaction that may take `extents` can begin. If not, they are saved up. With
    /// `None`, no compaction is due.
    pub(super) fn admit_compaction(&mut self, extents: Option<u32>) -> bool {
        self.compaction_reserve.save_for(extents, self.medium.extents.clock);
        let Some(extents) = extents else { return false };
        let (free, demand) = (self.medium.extents.free_count(), self.compaction_demand());
        // Taking back what was lent must not leave clients without room.
        let unsaved = self.compaction_reserve.unsaved(demand);
        let admitted = free >= self.checkpoint_extents() + demand.promised + extents
            && (unsaved == 0 || free > self.reserve_for(Need::Chunk) + unsaved);
        match admitted {
            true => self.compaction_reserve.save_for(None, demand.clock),
            false => self.controls.note(Control::CompactionWait),
        }
        admitted
    }

    /// Ends the lending, and returns whether there was any.
    pub(super) fn recall_compaction_reserve(&mut self) -> bool {
        let lent = self.compaction_reserve.lendable(self.compaction_demand()) > 0;
        self.compaction_reserve.recalled |= lent;
        lent
    }

    /// Whether some of the reserve is lent and in use.
    pub(super) fn owes_compaction_reserve(&self) -> bool {
        let demand = self.compaction_demand();
        let unlent = self.checkpoint_extents() + demand.whole + Need::Record.spare_extents();
        self.medium.extents.free_count() <= unlent && self.compaction_reserve.lendable(demand) > 0
    }

    /// Whether emptying an extent of the reverse index frees more than its entries' moves take.
    pub(super) fn pays_for_its_moves(&self, extent: ExtentId) -> bool {
        let reverse_index = self.gc.scanner.reverse_index.iter();
        let owners = reverse_index.flat_map(|it| it.owners_from(Place::start_of(extent)));
        let entry_bytes: u64 = owners.map(|(_, key)| key.len() as u64 + VALUE_BYTES).sum();
        self.medium.extents[extent].needed_bytes() + INDEX_WEIGHT * entry_bytes
            < self.medium.geometry.packed_bytes().into()
    }
}
