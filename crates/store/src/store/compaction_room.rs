//! How much room is kept free for compacting the index.
//!
//! A compaction of all runs needs as much room again as the index has. But whatever is kept free is
//! not spread over the extents as garbage, and at 85% live each hundredth of the disk costs a tenth
//! more writing. So while garbage collection is sure to get that room back, it is *lent* to
//! clients, and saved up again, a little at a time, when a compaction falls due.
//!
//! The danger is that moves themselves grow the index, which only a compaction shrinks. So room is
//! lent only if there is garbage enough to pay for moving every entry once, and until it is back,
//! garbage collection passes over extents whose moves would take more than they free.

use super::Store;
use super::space::{INDEX_WEIGHT, Need};
use crate::place::{ExtentId, Place};

/// While a compaction waits, clients fill so many extents for each that is saved for it.
const FILLED_PER_SAVED: u64 = 2;
/// What the index holds for a small object, beside its key.
const VALUE_BYTES: u64 = 64;

#[derive(Default)]
pub struct CompactionRoom {
    /// The extents that a compaction waits for, and the clock when it began to.
    awaited: Option<(u32, u64)>,
    /// Writers have stalled, so nothing is lent until the room is all back.
    recalled: bool,
}

impl Store {
    /// The free extents that nothing but the index may take.
    pub(super) fn kept_for_compactions(&self) -> u32 {
        let saved = self.compaction_room.awaited.map_or(0, |(extents, since)| {
            ((self.medium.extents.clock - since) / FILLED_PER_SAVED).min(extents.into()) as u32
        });
        let whole = self.whole_compaction_room();
        (self.compactions.promised_extents() + saved)
            .clamp(whole.saturating_sub(self.lendable()), whole)
    }

    /// What a compaction waits for beyond that. Garbage collection makes it as fast as it can.
    pub(super) fn unsaved_for_compactions(&self) -> u32 {
        self.compaction_room.awaited.map_or(0, |(extents, _)| {
            let wanted =
                (self.compactions.promised_extents() + extents).min(self.whole_compaction_room());
            wanted.saturating_sub(self.kept_for_compactions())
        })
    }

    /// Whether a compaction that may take `extents` can begin. If not, they are saved up. With
    /// `None`, no compaction is due.
    pub(super) fn admit_compaction(&mut self, extents: Option<u32>) -> bool {
        let since =
            self.compaction_room.awaited.map_or(self.medium.extents.clock, |(_, since)| since);
        self.compaction_room.awaited = extents.map(|extents| (extents, since));
        let Some(extents) = extents else { return false };
        let free = self.medium.extents.free_count();
        // Taking back what was lent must not leave clients without room.
        let unsaved = self.unsaved_for_compactions();
        let admitted = free
            >= self.checkpoint_extents() + self.compactions.promised_extents() + extents
            && (unsaved == 0 || free > self.reserve_for(Need::Chunk) + unsaved);
        self.compaction_room.awaited.take_if(|_| admitted).is_some()
    }

    /// Ends the lending, and returns whether there was any.
    pub(super) fn recall_compaction_room(&mut self) -> bool {
        let lent = self.lendable() > 0;
        self.compaction_room.recalled |= lent;
        lent
    }

    /// After a checkpoint: lends again if the room is back.
    pub(super) fn review_compaction_room(&mut self) {
        self.compaction_room.recalled &=
            self.medium.extents.free_count() <= self.reserve_for(Need::Chunk);
    }

    /// Whether some of the room is lent and in use.
    pub(super) fn owes_compaction_room(&self) -> bool {
        let whole = self.checkpoint_extents() + self.whole_compaction_room();
        self.medium.extents.free_count() <= whole + Need::Record.spare_extents()
            && self.lendable() > 0
    }

    /// Whether emptying a indexed extent frees more than its records and entries take.
    pub(super) fn pays_for_its_moves(&self, extent: ExtentId) -> bool {
        let reverse_index = self.gc.scanner.reverse_index.iter();
        let owners = reverse_index
            .flat_map(|reverse_index| reverse_index.owners_from(Place::start_of(extent)));
        let entry_bytes: u64 = owners.map(|(_, key)| key.len() as u64 + VALUE_BYTES).sum();
        self.medium.extents[extent].needed_bytes() + INDEX_WEIGHT * entry_bytes
            < self.medium.geometry.packed_bytes().into()
    }

    /// What compacting all runs would take, beyond what compactions have taken already.
    fn whole_compaction_room(&self) -> u32 {
        self.index_extents_for(self.index.tally.bytes).saturating_sub(self.compactions.extents())
    }

    /// Half of the garbage that would be left after paying for stale runs and every entry's move.
    /// So as a disk fills up, the room comes back half as fast as clients write.
    fn lendable(&self) -> u32 {
        if self.compaction_room.recalled {
            return 0;
        }
        let run_bytes: u64 = self.index.runs.iter().map(|run| run.bytes).sum();
        let spoken_for = self.used_bytes() - self.holds.reserved_bytes
            + 2 * (run_bytes + self.index.unwritten_bytes())
            + INDEX_WEIGHT * self.index.tally.bytes;
        let garbage_bytes = self.capacity_bytes().saturating_sub(spoken_for);
        let extents = (garbage_bytes / 2 / u64::from(self.medium.geometry.extent_bytes)) as u32;
        // Moves that borrow the room leave its last extent alone, so clients must not have had it.
        extents.min(self.whole_compaction_room().saturating_sub(1))
    }
}
