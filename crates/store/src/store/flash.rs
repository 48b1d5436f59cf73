//! The life of a flash area: taking it, keeping the log there, leaving it, and writing off what was
//! in one that is lost. `flash_victims.rs` empties it.
//!
//! ```text
//! take:   label ─> a superblock names the area ─> the log skips to it
//! leave:  the log skips away ─> all its extents are reset ─> a superblock names none
//! ```

use cairn_disk::Priority;
use rand::Rng;

use super::operation::{Halt, Kind, Reply};
use super::space::Need;
use super::{Outcome, Store};
use crate::entry::Entry;
use crate::extent::{Extent, Role};
use crate::flash::{Area, FlashState};
use crate::place::ExtentId;
use crate::scheduler::Dependency;
use crate::tuning::{
    CHECKPOINT_MARGIN_SHARE, MOST_FLASH_CHUNKS, TICKS_ON_FLASH, TICKS_TO_CHECKPOINT,
};
use crate::{Edge, Error, FlashStats};

#[derive(Default)]
pub struct Flash {
    /// What the next checkpoint will say.
    pub state: FlashState,
    /// The area that the last one named. Nothing changes while the two differ.
    pub named: Option<Area>,
    /// The area that the disk is to have in the end.
    wanted: Option<Area>,
    /// Those who wait for that.
    waiters: Vec<Reply<()>>,
    /// Durable once the owners of what was on flash before this opening have been found.
    pub surveyed: Dependency,
    /// For how long the extent that the log is in has had live chunks, if it is on flash.
    head_ticks: u32,
    ticked_head: ExtentId,
    /// And for how long a checkpoint has had something to cover.
    pub uncovered_ticks: u32,
    /// At the last tick, the platter had no room for what waits to be moved.
    lacks_room: bool,
    pub moved_bytes: u64,
}

impl Flash {
    pub fn new(state: FlashState) -> Self {
        Self { state, named: state.area, wanted: state.area, ..Self::default() }
    }

    /// Whether recovery could find a superblock that names an area, now or after the next checkpoint.
    pub fn is_in_use(&self) -> bool {
        self.state.area.is_some() || self.named.is_some()
    }

    pub fn is_awaited(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// Whether it waits for room on the platter as a write would.
    pub fn is_pressing(&self) -> bool {
        self.is_awaited() || self.lacks_room
    }

    pub fn refuse_waiters(&mut self, error: &Error) {
        self.lacks_room = false;
        self.waiters.drain(..).for_each(|reply| drop(reply.send(Err(error.clone()))));
    }
}

impl Store {
    /// Done when the superblock names an area with the extents that `bytes` hold, or else none.
    pub fn use_flash(&mut self, bytes: u64) -> Outcome<()> {
        self.when_running(|store, reply| {
            let extents = store.medium.geometry.flash_extents_in(bytes);
            if store.flash.wanted.map_or(0, |area| area.extents) != extents {
                let present = store.flash.state.area.filter(|area| area.extents == extents);
                let new = || Area { extents, identity: store.nonces.random() };
                store.flash.wanted = (extents > 0).then(|| present.unwrap_or_else(new));
                store.flash.refuse_waiters(&Error::Closed);
            }
            store.flash.waiters.push(reply);
        })
    }

    pub fn forget_going_back(&mut self) -> Outcome<()> {
        self.flash.state.gone_back = false;
        self.checkpoint()
    }

    /// Tells the other parts of the store which area there is.
    pub(super) fn adopt_flash(&mut self) {
        let (FlashState { numbered, area, .. }, medium) = (self.flash.state, &mut self.medium);
        medium.geometry.flash_extents = numbered;
        medium.extents.grow(&medium.geometry);
        let bytes = area.map_or(0, |area| area.bytes(&medium.geometry));
        medium.scheduler.set_flash_bytes(bytes);
        if numbered > 0 {
            let owners = self.gc.scanner.reverse_index.get_or_insert_default();
            owners.follow_all_from(medium.extents.first_flash);
        }
    }

    /// Takes one step towards the area that is wanted. Returns whether there was one.
    pub(super) fn advance_flash(&mut self) -> bool {
        let Flash { state: FlashState { area, .. }, named, wanted, .. } = self.flash;
        if !self.flash.is_in_use() && wanted.is_none() && !self.flash.is_pressing() {
            return false;
        }
        self.flash.lacks_room = self.flash.lacks_room && self.flash_lacks_room();
        let is_named = area == named || !self.medium.scheduler.keeps(Edge::SuperblockBeforeFlash);
        let open = area.filter(|_| is_named && area == wanted);
        self.medium.extents.open_flash = open.map_or(0, |area| area.extents);
        if is_named && area.is_some() && self.should_skip() {
            self.log.skip(&mut self.medium);
            self.flash.head_ticks = 0;
            return true;
        } else if area != named {
            return false;
        } else if area == wanted {
            for reply in std::mem::take(&mut self.flash.waiters) {
                self.answer(reply, Ok(()), Dependency::NONE);
            }
            return false;
        } else if area.is_some() && self.medium.extents.flash().any(|it| it.1.role != Role::Free) {
            return false;
        }
        let state = &mut self.flash.state;
        state.area = wanted.filter(|_| area.is_none());
        if let Some(Area { extents, identity }) = state.area {
            state.numbered = state.numbered.max(extents);
            let bytes = self.medium.geometry.flash_area_bytes(extents);
            self.new_area = Some((u128::from_le_bytes(identity), bytes));
        }
        self.adopt_flash();
        self.checkpoints.request();
        true
    }

    /// Whether the log should leave the rest of its extent unused: to get to flash or away from it,
    /// or so that what it has there can be moved.
    fn should_skip(&self) -> bool {
        let extents = &self.medium.extents;
        let [head, next, after] = self.log.extents().map(|id| extents.is_flash(id));
        // From flash it takes nothing that was not kept for it.
        let has_room = head || extents.free_count() > self.reserve_for(Need::Chunk);
        let is_due = match (extents.open_flash, head) {
            (0, _) => return (head || next || after) && has_room,
            (_, false) => has_room,
            (_, true) => {
                let is_ticked = self.flash.ticked_head == self.log.head().extent;
                (is_ticked && self.flash.head_ticks >= TICKS_ON_FLASH)
                    || self.log.head_chunks >= MOST_FLASH_CHUNKS
            }
        };
        is_due && extents.free_flash().next().is_some()
    }

    pub(super) fn tick_flash(&mut self) {
        let (extents, head) = (&self.medium.extents, self.log.head().extent);
        let has_chunks = extents.is_flash(head) && extents[head].needed_bytes() > 0;
        let has_news = !self.index.memtable.is_empty()
            || !self.log.filled().is_empty()
            || self.checkpoints.is_awaited();
        if self.flash.ticked_head != head || !has_chunks {
            (self.flash.ticked_head, self.flash.head_ticks) = (head, 0);
        }
        self.flash.head_ticks += u32::from(has_chunks);
        self.flash.uncovered_ticks += u32::from(has_news && self.flash.is_in_use());
        self.flash.lacks_room = self.flash_lacks_room();
    }

    /// Whether the flash needs a checkpoint: only that frees its extents, lets the platter's be reset,
    /// and takes the records to the platter. But each costs a hard disk several long seeks.
    pub(super) fn is_checkpoint_due_for_flash(&self) -> bool {
        let Some(area) = self.flash.named else { return false };
        let (extents, filled) = (&self.medium.extents, self.log.filled());
        let spare = area.extents as usize - 3;
        let margin = spare.div_ceil(CHECKPOINT_MARGIN_SHARE);
        let is_soon_free = |it: &(_, &Extent)| matches!(it.1.role, Role::Free | Role::Resetting);
        filled.len() >= spare - margin
            || (filled.iter().any(|id| extents[*id].needed_bytes() == 0)
                && extents.flash().take(spare + 3).filter(is_soon_free).count() <= margin)
            || self.flash.uncovered_ticks >= TICKS_TO_CHECKPOINT
            || (self.checkpoints.is_awaited()
                && extents.resetting > 0
                && extents.free_count() < self.watermarks().low.max(extents.resetting))
    }

    /// Of a checkpoint's writes. They follow one another, and two lie at the ends of the disk, so in
    /// the background a busy hard disk takes seconds over them. With flash, all new room waits for that.
    pub(super) fn checkpoint_priority(&self) -> Priority {
        let Some(area) = self.flash.named.filter(|_| self.seeks()) else {
            return Priority::Background;
        };
        let free = self.medium.extents.free_flash().count() as u32;
        match 2 * free < area.extents - 3 || self.slack_bytes() == 0 {
            true => Priority::Foreground,
            false => Priority::Bulk,
        }
    }

    /// What the reset of an extent or a piece of the platter waits for, beside the log.
    pub(super) fn covered(&mut self, edge: Edge) -> Dependency {
        match self.flash.is_in_use() && self.medium.scheduler.keeps(edge) {
            true => self.checkpoints.await_next(&mut self.medium),
            false => Dependency::NONE,
        }
    }

    /// Whether extents of flash are needed soon, and their resets may wait for a batch.
    pub(super) fn hurries_flash_resets(&self) -> bool {
        let extents = &self.medium.extents;
        extents.flash().any(|(_, extent)| extent.role == Role::Resetting)
            && extents.free_flash().next().is_none()
    }

    /// Done when no entry points into a flash area that is lost. Each keeps its version.
    pub fn write_off_lost_flash(&mut self) -> Outcome<()> {
        let has_lost = self.flash.state.area.is_none() && self.flash_live_bytes() > 0;
        if !has_lost || !self.medium.scheduler.keeps(Edge::WriteOffBeforeService) {
            return Outcome::Now(Ok(()));
        }
        self.request(Kind::Write, |store, _| {
            if !store.medium.scheduler.is_durable(store.flash.surveyed) {
                return Err(Halt::Awaits(store.flash.surveyed));
            }
            let geometry = store.medium.geometry;
            while let Some((key, old)) = store.gc.scanner.first_owner_on_flash() {
                store.need(Need::Record)?;
                let object = old.stat(&geometry).object.expect("only objects have chunks");
                let lost = Entry::lost(old.version, object.attributes, object.size_bytes);
                store.update(&key, Some(&old), Some(&lost));
            }
            Ok(((), store.log.dependency()))
        })
    }

    pub(super) fn flash_live_bytes(&self) -> u64 {
        self.medium.extents.flash().map(|(_, extent)| extent.usage.live_bytes).sum()
    }

    pub fn flash_bytes(&self) -> u64 {
        self.flash.state.area.map_or(0, |area| area.bytes(&self.medium.geometry))
    }

    pub fn commits_on_flash(&self) -> bool {
        self.medium.extents.is_flash(self.log.head().extent)
    }

    pub(super) fn flash_stats(&self) -> FlashStats {
        let Flash { state, named, wanted, moved_bytes, .. } = self.flash;
        FlashStats {
            extents: named.map_or(0, |area| area.extents),
            free_extents: self.medium.extents.free_flash().count() as u32,
            live_bytes: self.flash_live_bytes(),
            backlog_percent: self.flash_backlog_percent(),
            is_changing: named != wanted || named != state.area,
            moved_bytes,
            spills: self.medium.extents.spills,
        }
    }
}
