//! Entries that have been replaced in memory, and are still what the disk has.
//!
//! On a hard disk a write waits tens of milliseconds for its turn, and on flash it may wait as
//! long behind large objects. A busy key is being overwritten for much of the time, and its readers
//! would all wait too. So until the write is durable, they may be shown the entry before it, which
//! is kept readable as for any other reader.

use std::collections::VecDeque;

use super::{HoldId, Store};
use crate::index::Found;
use crate::scheduler::Dependency;
use crate::tuning::SLOW_QUEUE_BYTES;
use crate::{Edge, Key, Stat, Version};

/// Whether what a write replaces is kept, on a disk in this state.
pub fn is_slow(seeks: bool, queued_bytes: u64) -> bool {
    seeks || queued_bytes >= SLOW_QUEUE_BYTES
}

pub struct Replaced {
    reader: HoldId,
    /// It is what the disk has once the first is durable, and until the second is.
    since: Dependency,
    until: Dependency,
    successor: Version,
}

/// In the order of the log.
pub type Replacements = VecDeque<Replaced>;

impl Store {
    /// Makes `update`, which gives `key` the version `successor`, and keeps what was `found`.
    pub(super) fn replace(
        &mut self,
        key: &Key,
        found: &Found,
        successor: Option<Version>,
        update: impl FnOnce(&mut Self) -> Dependency,
    ) -> Dependency {
        let (true, Some(old), Some(successor)) =
            (is_slow(self.seeks(), self.queued_bytes()), &found.entry, successor)
        else {
            return update(self);
        };
        let reader = self.holds.new_reader();
        self.holds.open(reader, key, old.clone());
        let until = update(self);
        self.replacements.push_back(Replaced { reader, since: found.dependency, until, successor });
        until
    }

    /// A reader of what the disk has under `key`, if all that has been written over it has
    /// versions of `epoch` or later, and none of that is durable.
    pub(super) fn replaced(&self, key: &Key, epoch: u64) -> Option<(HoldId, Stat)> {
        let scheduler = &self.medium.scheduler;
        let pending = self.replacements.iter().filter(|it| !scheduler.is_durable(it.until));
        let (replaced, snapshot) = pending
            .filter_map(|it| Some((it, self.holds.snapshot(it.reader)?)))
            .find(|(_, snapshot)| snapshot.key == key)?;
        let durable = scheduler.is_durable(scheduler.edge(Edge::BatchBeforeSight, replaced.since));
        (durable && replaced.successor.epoch >= epoch)
            .then(|| (replaced.reader, snapshot.entry.stat(&self.medium.geometry)))
    }

    /// Lets go of the entries whose successors have become durable.
    pub(super) fn release_replaced(&mut self) {
        while let Some(replaced) =
            self.replacements.pop_front_if(|it| self.medium.scheduler.is_durable(it.until))
        {
            self.holds.release(replaced.reader, &mut self.medium);
        }
    }
}
