//! Emptying the flash: each extent that the log has left there is a victim of garbage collection.
//!
//! That takes room on the platter and frees none, as a client's write would. So it may go on
//! exactly when a client may write. If it stopped sooner the log would go to the platter, which
//! takes the same room, and the time that was to make more.
//!
//! The reverse index follows all of the flash all of the time, so no move waits for a pass over the
//! index, but for those of what was there before this opening.

use super::Store;
use super::extent_scan::Purpose;
use super::space::Need;
use crate::extent::{Extent, Role};
use crate::place::ExtentId;
use crate::tuning::URGENT_BACKLOG_PERCENT;

impl Store {
    /// How much of the flash waits to be emptied, of what the log does not hold anyway. With no free
    /// extent it is all, and so it is while writers wait for the platter's room.
    pub fn flash_backlog_percent(&self) -> u8 {
        let extents = &self.medium.extents;
        match extents.open_flash {
            0 => 0,
            _ if extents.free_flash().next().is_none() || self.is_out_of_room() => 100,
            all => (self.filled_flash().count() as u32 * 100 / (all - 3)).min(100) as u8,
        }
    }

    /// Whether writers wait as the platter could not take what they would put on flash.
    pub(super) fn is_out_of_room(&self) -> bool {
        self.medium.extents.open_flash > 0
            && self.queues.waiting_count() > 0
            && !self.has_room_for_flash()
    }

    pub(super) fn is_flash_urgent(&self) -> bool {
        self.flash.is_awaited() || self.flash_backlog_percent() >= URGENT_BACKLOG_PERCENT
    }

    /// Takes a step towards the next victim, on flash or not. Returns whether there was one.
    pub(super) fn choose_any_victim(&mut self) -> bool {
        let Some(victim) = self.flash_victim() else { return self.choose_victim() };
        let gives_way = self.slack_bytes() == 0 && !self.is_flash_urgent();
        if !(gives_way && self.choose_victim()) {
            self.check_count(victim);
            self.begin_scan(Purpose::Gc, victim);
        }
        true
    }

    /// Gives up the scan of an extent of flash once the platter has no room for it, as only another
    /// victim can make that. Returns whether it did.
    pub(super) fn put_off_flash(&mut self) -> bool {
        let at = self.gc.scanner.at.filter(|at| self.medium.extents.is_flash(at.extent));
        let Some(at) = at.filter(|_| !self.has_room_for_flash()) else { return false };
        self.gc.scanner.at = None;
        self.gc.scanner.stretch.clear();
        self.medium.extents.unpin(at.extent);
        true
    }

    /// The oldest that can be emptied now.
    pub(super) fn flash_victim(&self) -> Option<ExtentId> {
        if !self.medium.scheduler.has_flash() {
            return None;
        }
        let (scheduler, being_left) = (&self.medium.scheduler, self.gc.sources());
        let is_ready = |(id, extent): &(ExtentId, &Extent)| {
            (extent.is_new() || scheduler.is_durable(self.flash.surveyed))
                && (extent.role == Role::Log || scheduler.is_durable(extent.replayed_until))
                && !being_left.contains(id)
                && self.victims.may_take(*id)
        };
        let oldest = self.filled_flash().filter(is_ready).min_by_key(|it| it.1.usage.born);
        oldest.filter(|_| self.has_room_for_flash()).map(|(id, _)| id)
    }

    pub(super) fn flash_lacks_room(&self) -> bool {
        self.filled_flash().next().is_some() && !self.has_room_for_flash()
    }

    fn filled_flash(&self) -> impl Iterator<Item = (ExtentId, &Extent)> {
        let (extents, in_line) = (&self.medium.extents, self.log.extents());
        extents.flash().filter(move |(id, it)| it.needed_bytes() > 0 && !in_line.contains(id))
    }

    fn has_room_for_flash(&self) -> bool {
        self.medium.extents.free_count() > self.reserve_for(Need::Chunk)
    }
}
