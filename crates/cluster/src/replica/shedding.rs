//! Where a replica counts the work of its hard disk, and refuses to begin more.

use std::ops::Range;

use super::Handler;
use crate::counters::Event;
use crate::message::{Content, Op, Refusal, Source, length};
use crate::policy::Work;
use crate::policy::tuning::{BODY_WINDOWS, LARGE_SHARE};

impl Handler<'_> {
    /// Runs `call`, which is `count` pieces of `work` for a disk that seeks.
    pub(super) async fn queued_as<T>(
        &self,
        work: Work,
        count: u64,
        call: impl Future<Output = T>,
    ) -> T {
        let counts = count > 0 && self.replica.store.seeks();
        let queued = counts.then(|| self.replica.load.enter(work, count, self.node.now()));
        let outcome = call.await;
        queued.into_iter().for_each(|queued| queued.finish(self.node.now()));
        outcome
    }

    /// How many windows of a large put `op` waits for. A streamed body is mostly written at its commit.
    pub(super) fn windows_written_by(&self, op: &Op) -> u64 {
        match op {
            Op::Commit { content: Content::Object { body: Source::Streamed(_), .. }, .. } => {
                BODY_WINDOWS
            }
            op => (length(op.blocks()) > self.node.config.window_bytes / LARGE_SHARE).into(),
        }
    }

    /// Fails if the disk is overloaded, and has enough of such `work`.
    pub(super) fn begin(&self, work: Work) -> Result<(), Refusal> {
        if self.replica.store.seeks() && !self.replica.load.admits(work, self.node.now()) {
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
