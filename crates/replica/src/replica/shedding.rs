//! Where a replica counts the work of its hard disk, and refuses to begin more.

use std::ops::Range;

use super::Handler;
use crate::counters::Event;
use crate::message::{Content, Op, Refusal, Source, length};
use crate::policy::tuning::{BODY_WINDOWS, LARGE_SHARE};
use crate::policy::{Queued, Work};

impl Handler<'_> {
    /// Counts so many pieces of `work`, if the disk seeks.
    pub fn queue(&self, work: Work, count: u64) -> Option<Queued<'_>> {
        let counts = count > 0 && self.replica.store.seeks();
        counts.then(|| self.replica.load.enter(work, count, self.node.now()))
    }

    /// The same for `op`, if it is of a large put. A streamed body is mostly written at its commit.
    pub(super) fn queue_write(&self, op: &Op) -> Option<Queued<'_>> {
        let (store, load) = (&self.replica.store, &self.replica.load);
        if store.seeks() && matches!(op, Op::Commit { .. }) {
            load.note_backlog(store.flash_backlog_percent(), self.node.now());
        }
        let is_large = length(op.blocks()) > self.node.config.window_bytes / LARGE_SHARE;
        let (queued, is_first) = match op {
            Op::Commit { content: Content::Object { body: Source::Streamed(_), .. }, .. } => {
                (self.queue(Work::Write, BODY_WINDOWS)?.of_stream(), false)
            }
            Op::Append { offset, .. } => {
                (self.queue(Work::Write, is_large.into())?.of_stream(), *offset == 0)
            }
            _ => (self.queue(Work::Write, is_large.into())?, true),
        };
        if is_first {
            self.replica.load.note_arrival();
        }
        Some(queued)
    }

    pub fn finish(&self, queued: Option<Queued>) {
        queued.into_iter().for_each(|queued| queued.finish(self.node.now()));
    }

    /// Fails if the disk is overloaded, and has enough of such `work`.
    pub fn begin(&self, work: Work) -> Result<(), Refusal> {
        let store = &self.replica.store;
        let gc_lags = || {
            let stats = store.stats();
            stats.free_extents < stats.watermarks.throttle
        };
        let (load, now) = (&self.replica.load, self.node.now());
        let spares_flash =
            || work == Work::Write && load.spares_flash(store.flash_backlog_percent(), now);
        if store.seeks() && (spares_flash() || !load.admits(work, now, gc_lags)) {
            self.node.counters.note(Event::ShedAtDisk);
            return Err(Refusal::Overloaded);
        }
        Ok(())
    }

    /// The same for a get of `range`, whose first window a cache may have.
    pub(super) fn begin_get(&self, range: &Range<u64>, is_cached: bool) -> Result<(), Refusal> {
        match self.node.config.first_window(range) {
            first if first.end < range.end => self.begin(Work::LaterRead),
            first if first.is_empty() || is_cached => Ok(()),
            _ => self.begin(Work::FirstRead),
        }
    }
}
