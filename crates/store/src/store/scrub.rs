//! Scrub: reading everything that is live, so that rot is found while a peer still has the bytes.
//!
//! The caller sets the pace, by asking for so many bytes at a time. A pass goes through the chunks
//! in disk order and then through both copies of the index. It ends with a checkpoint, which
//! rewrites the manifest and the roots.

use std::collections::{BTreeMap, VecDeque};

use cairn_disk::Priority;

use super::operation::Reply;
use super::sweep::{Purpose, Sweeper};
use super::{Outcome, Reading, Store};
use crate::chunk::Sectors;
use crate::index::{Mirrored, RunId, Side};
use crate::place::ExtentId;
use crate::scheduler::Dependency;

#[derive(Default)]
pub struct Scrub {
    pub sweeper: Sweeper,
    /// Extents before this one have been surveyed in this pass.
    next_extent: u32,
    /// What is left of the index, once the chunks are done.
    index: Option<VecDeque<(RunId, Side, Mirrored)>>,
    /// What the read of the index that is in flight covers.
    index_read: Vec<(RunId, Side, Mirrored)>,
    allowance_bytes: u64,
    /// What this pass has verified.
    done_bytes: u64,
    replies: Vec<Reply<bool>>,
}

impl Scrub {
    pub fn percent(&self, live_bytes: u64) -> Option<u8> {
        (self.done_bytes > 0).then(|| (self.done_bytes * 100 / live_bytes.max(1)).min(99) as u8)
    }
}

impl Store {
    /// Verifies about `bytes` more. Says whether that ended a pass.
    pub fn scrub(&mut self, bytes: u64) -> Outcome<bool> {
        self.when_running(|store, reply| {
            store.scrub.allowance_bytes = store.scrub.allowance_bytes.saturating_add(bytes);
            store.scrub.replies.push(reply);
        })
    }

    pub(super) fn advance_scrub(&mut self) {
        while !self.scrub.replies.is_empty()
            && !self.scrub.sweeper.is_busy()
            && self.scrub.index_read.is_empty()
        {
            let Scrub { sweeper, allowance_bytes, index, .. } = &self.scrub;
            if !sweeper.stretch.is_empty() {
                self.judge_stretch();
            } else if *allowance_bytes == 0 {
                self.end_scrub(false);
            } else if sweeper.at.is_some() {
                self.sweep_on(Purpose::Scrub);
            } else if let Some(&extent) = sweeper.unswept.first() {
                self.begin_sweep(Purpose::Scrub, extent);
            } else if index.is_none() {
                self.survey_next_extents();
            } else if !self.scrub_index() {
                self.end_scrub(true);
                self.scrub = Scrub::default();
                self.checkpoints.request();
            }
        }
    }

    fn end_scrub(&mut self, whole_pass: bool) {
        for reply in std::mem::take(&mut self.scrub.replies) {
            self.answer(reply, Ok(whole_pass), Dependency::NONE);
        }
    }

    fn spend(&mut self, bytes: u32) {
        self.scrub.allowance_bytes = self.scrub.allowance_bytes.saturating_sub(bytes.into());
        self.scrub.done_bytes += u64::from(bytes);
    }

    fn judge_stretch(&mut self) {
        let mut damaged = BTreeMap::new();
        for swept in std::mem::take(&mut self.scrub.sweeper.stretch) {
            self.spend(swept.chunk.footprint(&self.medium.geometry));
            let survey = self.scrub.sweeper.survey.iter().filter(|_| !swept.intact);
            for (key, entry) in survey.flat_map(|survey| survey.owners_of(swept.chunk)) {
                damaged.insert(key.clone(), (entry.version, swept.chunk.stamp));
            }
        }
        for (key, (version, stamp)) in damaged {
            self.condemn(key, version, stamp, None);
        }
    }

    fn survey_next_extents(&mut self) {
        let ahead = self.medium.extents.iter().skip(self.scrub.next_extent as usize);
        let live: Vec<ExtentId> =
            ahead.filter(|(_, e)| e.usage.live_bytes > 0).map(|(id, _)| id).collect();
        if live.is_empty() {
            let copies = self.index.runs.iter().flat_map(|run| {
                let copies = move |side| run.stored().map(move |stored| (run.id, side, stored));
                [Side::First, Side::Second].into_iter().flat_map(copies)
            });
            self.scrub.index = Some(copies.collect());
            self.scrub.sweeper = Sweeper::default();
        } else {
            let taken = self.begin_survey(Purpose::Scrub, live, &[]);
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
                self.merges.rewrite_all();
            }
        }
    }
}
