//! The way to a flash area. It has no elevator, and is flushed by itself, after every write.

use std::collections::VecDeque;

use cairn_disk::{Activity, Command, FLASH_OFFSET, Io, IoId, Priority};
use rustc_hash::FxHashSet;

use super::{Dependency, InFlight, Progress, Scheduler, Unflushed};
use crate::Edge;

#[derive(Default)]
pub(super) struct FlashLane {
    /// The size of the area in use, if there is one.
    pub bytes: u64,
    pub leaving: VecDeque<Io>,
    pub in_flight: FxHashSet<IoId>,
    pub unflushed: Unflushed,
    pub flushing: bool,
    /// Bytes of writes that have been issued and have not completed.
    pub writing_bytes: u64,
}

impl<A, R> Scheduler<A, R> {
    /// From now on the flash area has so many `bytes`. A read of any other fails at once.
    pub fn set_flash_bytes(&mut self, bytes: u64) {
        self.flash.bytes = bytes;
    }

    pub fn has_flash(&self) -> bool {
        self.flash.bytes > 0
    }

    pub(super) fn is_beyond_flash(&self, offset: u64, len: usize) -> bool {
        offset + len as u64 > FLASH_OFFSET + self.flash.bytes
    }

    /// Stands for whatever an earlier process wrote there and did not flush.
    pub fn inherited_on_flash(&mut self) -> Dependency {
        if !self.has_flash() {
            return Dependency::NONE;
        }
        let inherited = self.insert(Progress::Written);
        self.flash.unflushed.writes.push(inherited);
        inherited
    }

    pub(super) fn poll_flash(&mut self) -> Option<Io> {
        if !self.flash.flushing && !self.flash.unflushed.writes.is_empty() {
            self.flash.flushing = true;
            self.stats.flash_flushes += 1;
            let flush = InFlight::Flush(std::mem::take(&mut self.flash.unflushed));
            self.issue(Command::FlushFlash, Priority::Foreground, Activity::Commit, flush);
        }
        let mut io = self.flash.leaving.pop_front()?;
        if matches!(io.command, Command::FlushFlash) && !self.keeps(Edge::FlashFlushBeforeUse) {
            io.command = Command::Flush;
        }
        Some(io)
    }
}
