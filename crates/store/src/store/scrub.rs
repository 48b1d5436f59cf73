//! Scrub: reading everything that is live, so that rot is found while a peer still has the bytes.
//!
//! The caller sets the pace, by asking for so many bytes at a time. A pass goes through the chunks
//! in disk order and then through both copies of the index. It ends with a checkpoint, which
//! rewrites the manifest and the superblocks. Every checkpoint saves its place, so a pass goes on
//! after a restart.

use std::collections::VecDeque;

use cairn_disk::Priority;
use rand::Rng;

use super::extent_scan::{ExtentScanner, Purpose};
use super::operation::Reply;
use super::{Outcome, Reading, Store};
use crate::chunk::Sectors;
use crate::extent::Extents;
use crate::index::{Mirrored, RunId, Side};
use crate::place::{ExtentId, Place};
use crate::scheduler::Dependency;
use crate::tuning::SCRUBBED_PER_LOGGED;

#[derive(Default)]
pub struct Scrub {
    pub scanner: ExtentScanner,
    /// Extents before this one have been taken on in this pass.
    next_extent: u32,
    /// And those before this one are done.
    pub verified_to: ExtentId,
    /// What has been verified since a checkpoint last saved that.
    unsaved_bytes: u64,
    /// And what was verified before that, since this pass began or was resumed.
    saved_bytes: u64,
    /// What is left of the index, once the chunks are done.
    index: Option<VecDeque<(RunId, Side, Mirrored)>>,
    /// What the read of the index that is in flight covers.
    index_read: Vec<(RunId, Side, Mirrored)>,
    allowance_bytes: u64,
    /// What a hard disk's last stretch took beyond that. The next request pays for it, or the
    /// long stretches would outrun the pace.
    owed_bytes: u64,
    /// What this pass has verified.
    done_bytes: u64,
    replies: Vec<Reply<bool>>,
}

impl Scrub {
    pub fn resuming(verified_to: ExtentId, extents: &Extents) -> Self {
        let done = extents.iter().take(verified_to.0 as usize);
        let done_bytes = done.map(|(_, extent)| extent.usage.live_bytes).sum();
        Self { next_extent: verified_to.0, verified_to, done_bytes, ..Self::default() }
    }

    pub fn save_place(&mut self) -> ExtentId {
        self.saved_bytes += std::mem::take(&mut self.unsaved_bytes);
        self.verified_to
    }

    pub fn percent(&self, live_bytes: u64) -> Option<u8> {
        (self.done_bytes > 0).then(|| (self.done_bytes * 100 / live_bytes.max(1)).min(99) as u8)
    }
}

impl Store {
    /// Verifies about `bytes` more. Says whether that ended a pass.
    pub fn scrub(&mut self, bytes: u64) -> Outcome<bool> {
        self.when_running(|store, reply| {
            let repaid = bytes.min(store.scrub.owed_bytes);
            store.scrub.owed_bytes -= repaid;
            store.scrub.allowance_bytes =
                store.scrub.allowance_bytes.saturating_add(bytes - repaid);
            store.scrub.replies.push(reply);
        })
    }

    /// Has the present pass start again, so that its end vouches for the whole disk as it is now.
    pub fn rewind_scrub(&mut self) {
        // Or a restart would take it back to where it was.
        if self.scrub.verified_to > ExtentId(0) {
            self.checkpoints.request();
        }
        let Scrub { scanner, next_extent, verified_to, done_bytes, index, .. } = &mut self.scrub;
        scanner.unscanned.clear();
        (*next_extent, *verified_to, *done_bytes, *index) = Default::default();
    }

    pub(super) fn advance_scrub(&mut self) {
        // A pause may be long, and the log needs its extents of flash back.
        let (scanner, extents) = (&mut self.scrub.scanner, &mut self.medium.extents);
        let is_left = |at: &mut Place| {
            extents.is_flash(at.extent) && extents[at.extent].usage.live_bytes == 0
        };
        if !scanner.is_reading()
            && let Some(at) = scanner.at.take_if(is_left)
        {
            extents.unpin(at.extent);
        }
        while !self.scrub.replies.is_empty()
            && !self.scrub.scanner.is_busy()
            && self.scrub.index_read.is_empty()
        {
            let Scrub { scanner, allowance_bytes, index, .. } = &self.scrub;
            if !scanner.stretch.is_empty() {
                self.record_damage_in_stretch();
            } else if *allowance_bytes == 0 {
                self.end_scrub(false);
            } else if scanner.at.is_some() {
                self.continue_scan(Purpose::Scrub);
            } else if let Some(&extent) = scanner.unscanned.first() {
                self.scrub_up_to(extent);
                self.begin_scan(Purpose::Scrub, extent);
            } else if index.is_none() {
                self.index_next_extents();
            } else if !self.scrub_index() {
                self.end_scrub(true);
                self.scrub = Scrub::default();
                self.checkpoints.request();
            }
        }
    }

    /// A disk that takes no writes would otherwise never save the scrub's place. It is saved more
    /// often at first, so that a disk which keeps crashing keeps about half of what it gets done.
    fn scrub_up_to(&mut self, extent: ExtentId) {
        // What is on flash is soon moved, so no place there is saved.
        if self.medium.extents.is_flash(extent) {
            return;
        }
        self.scrub.verified_to = extent;
        let most_bytes = SCRUBBED_PER_LOGGED * self.config.checkpoint_bytes;
        if self.scrub.unsaved_bytes >= self.scrub.saved_bytes.max(1).min(most_bytes) {
            self.checkpoints.request();
        }
    }

    fn end_scrub(&mut self, whole_pass: bool) {
        for reply in std::mem::take(&mut self.scrub.replies) {
            self.answer(reply, Ok(whole_pass), Dependency::NONE);
        }
    }

    fn spend(&mut self, bytes: u32) {
        if self.medium.scheduler.seeks() {
            self.scrub.owed_bytes += u64::from(bytes).saturating_sub(self.scrub.allowance_bytes);
        }
        self.scrub.allowance_bytes = self.scrub.allowance_bytes.saturating_sub(bytes.into());
        self.scrub.done_bytes += u64::from(bytes);
        self.scrub.unsaved_bytes += u64::from(bytes);
    }

    fn record_damage_in_stretch(&mut self) {
        let stretch = std::mem::take(&mut self.scrub.scanner.stretch);
        for scanned in &stretch {
            self.spend(scanned.chunk.footprint(&self.medium.geometry));
        }
        let damaged = stretch.iter().filter(|it| !it.is_intact());
        self.report_scanned(Purpose::Scrub, damaged.map(|it| it.chunk));
    }

    fn index_next_extents(&mut self) {
        let ahead = self.medium.extents.iter().skip(self.scrub.next_extent as usize);
        let live: Vec<ExtentId> =
            ahead.filter(|(_, e)| e.usage.live_bytes > 0).map(|(id, _)| id).collect();
        if live.is_empty() {
            let copies = self.index.runs.iter().flat_map(|run| {
                let copies = move |side| run.stored().map(move |stored| (run.id, side, stored));
                [Side::First, Side::Second].into_iter().flat_map(copies)
            });
            let mut copies: VecDeque<_> = copies.collect();
            let end = ExtentId(self.medium.geometry.extents());
            // No place in the index is saved, and the disk may never stay open for all of it. So a
            // second try starts anywhere, and there is no third before the chunks have had their turn.
            let is_second_try = self.scrub.verified_to == end;
            if is_second_try {
                copies.rotate_left(self.nonces.random_range(0..=copies.len()));
            }
            self.scrub.verified_to = if is_second_try { ExtentId(0) } else { end };
            self.checkpoints.request();
            self.scrub.index = Some(copies);
            self.scrub.scanner = ExtentScanner::default();
        } else {
            let taken = self.begin_indexing(Purpose::Scrub, live, &[]);
            self.scrub.next_extent = taken.last().map_or(0, |last| last.0 + 1);
        }
    }

    /// Reads the next stretch of the index. Returns whether there was one.
    fn scrub_index(&mut self) -> bool {
        let Some(left) = &mut self.scrub.index else { return false };
        while left.pop_front_if(|(run, ..)| !self.index.has_run(*run)).is_some() {}
        let Some(&(run, side, first)) = left.front() else { return false };
        let alike = left.iter().take_while(|next| (next.0, next.1) == (run, side));
        let count = Mirrored::stretch(alike.map(|next| next.2));
        let geometry = &self.medium.geometry;
        let span = (first.span(side, geometry).0, left[count - 1].2.span(side, geometry).1);
        self.scrub.index_read = left.drain(..count).collect();
        self.medium.read(span, Priority::Background, Dependency::NONE, Reading::IndexScrub);
        true
    }

    pub(super) fn handle_index_scrub(&mut self, sectors: Option<Sectors>) {
        for (_, side, stored) in std::mem::take(&mut self.scrub.index_read) {
            self.spend(stored.bytes);
            let geometry = &self.medium.geometry;
            if sectors.as_ref().and_then(|sectors| stored.verify(side, sectors, geometry)).is_none()
            {
                self.stats.rereads += 1;
                self.compactions.rewrite_all();
            }
        }
    }
}
