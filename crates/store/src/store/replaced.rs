//! Entries that have been replaced in memory, and are still what the disk has.
//!
//! On a hard disk a write waits tens of milliseconds for its turn, and on flash it may wait as
//! long behind large objects. A busy key is being overwritten for much of the time, and its readers
//! would all wait too. So until the write is durable, they may be shown the entry before it, which
//! is kept readable as for any other reader. A scan may likewise pass over a key that is being created.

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

/// A key that the disk has no entry for, until this is durable.
struct Created {
    key: Key,
    until: Dependency,
    epoch: u64,
}

/// Each in the order of the log.
#[derive(Default)]
pub struct Replacements {
    replaced: VecDeque<Replaced>,
    created: VecDeque<Created>,
}

impl Store {
    /// Makes `update`, which gives `key` the version `successor`, and keeps what was `found`.
    pub(super) fn replace(
        &mut self,
        key: &Key,
        found: &Found,
        successor: Option<Version>,
        update: impl FnOnce(&mut Self) -> Dependency,
    ) -> Dependency {
        let Some(successor) = successor.filter(|_| is_slow(self.seeks(), self.queued_bytes()))
        else {
            return update(self);
        };
        let Some(old) = &found.entry else {
            let (until, epoch) = (update(self), successor.epoch);
            if self.medium.scheduler.is_durable(found.dependency) {
                self.replacements.created.push_back(Created { key: key.clone(), until, epoch });
            }
            return until;
        };
        let reader = self.holds.new_reader();
        self.holds.open(reader, key, old.clone());
        let until = update(self);
        self.replacements.replaced.push_back(Replaced {
            reader,
            since: found.dependency,
            until,
            successor,
        });
        until
    }

    /// A reader of what the disk has under `key`, if all that has been written over it has
    /// versions of `epoch` or later, and none of that is durable.
    pub(super) fn replaced(&self, key: &[u8], epoch: u64) -> Option<(HoldId, Stat)> {
        let scheduler = &self.medium.scheduler;
        let pending =
            self.replacements.replaced.iter().filter(|it| !scheduler.is_durable(it.until));
        let (replaced, snapshot) = pending
            .filter_map(|it| Some((it, self.holds.snapshot(it.reader)?)))
            .find(|(_, snapshot)| snapshot.key == key)?;
        let durable = scheduler.is_durable(scheduler.edge(Edge::BatchBeforeSight, replaced.since));
        (durable && replaced.successor.epoch >= epoch)
            .then(|| (replaced.reader, snapshot.entry.stat(&self.medium.geometry)))
    }

    /// Whether the disk has nothing under `key` yet, and its first write has a version of `epoch` or later.
    pub(super) fn is_being_created(&self, key: &[u8], epoch: u64) -> bool {
        self.replacements.created.iter().any(|it| {
            it.key == key && it.epoch >= epoch && !self.medium.scheduler.is_durable(it.until)
        })
    }

    /// Lets go of the entries whose successors have become durable.
    pub(super) fn release_replaced(&mut self) {
        let is_durable = |it: &mut Created| self.medium.scheduler.is_durable(it.until);
        while self.replacements.created.pop_front_if(is_durable).is_some() {}
        while let Some(replaced) =
            self.replacements.replaced.pop_front_if(|it| self.medium.scheduler.is_durable(it.until))
        {
            self.holds.release(replaced.reader, &mut self.medium);
        }
    }
}
