//! Reads, and the resets that must wait for them.

use cairn_disk::{Activity, Command, IoError, IoId, Priority};

use super::graph::Action;
use super::{Dependency, InFlight, Notice, Scheduler};
use crate::Edge;
use crate::place::ExtentId;

/// A read of whole sectors from one extent, and whom it is for.
pub struct Read<R> {
    pub extent: ExtentId,
    pub offset: u64,
    pub len: usize,
    pub priority: Priority,
    pub activity: Activity,
    pub reader: R,
}

/// Those of one extent that are in flight.
#[derive(Default)]
pub(super) struct Readers {
    pub reads: u32,
    pub reset_waits: bool,
}

impl<A, R> Scheduler<A, R> {
    /// Reads, once `after` is durable.
    pub fn read(&mut self, read: Read<R>, after: Dependency) {
        if self.is_durable(after) {
            return self.issue_read(read);
        }
        self.want(after);
        self.add(Action::Read(read), &[after]);
    }

    /// Reports `extent` as reset once `after` is durable and no read of it is in flight.
    pub fn reset(&mut self, extent: ExtentId, after: &[Dependency]) {
        self.add(Action::Reset(extent), after);
    }

    /// Whether a read of `extent` that was issued `before` is still in flight.
    pub fn is_reading(&self, extent: ExtentId, before: IoId) -> bool {
        let is_such = |(id, io): (&IoId, &InFlight<R>)| {
            *id < before && matches!(io, InFlight::Read(of, _) if *of == extent)
        };
        self.readers.contains_key(&extent) && self.in_flight.iter().any(is_such)
    }

    pub(super) fn issue_read(&mut self, read: Read<R>) {
        let Read { extent, offset, len, priority, activity, reader } = read;
        if self.is_beyond_flash(offset, len) {
            let error = IoError("it has been lost".into()).of_flash();
            return self.notices.push_back(Notice::Read(reader, Err(error)));
        }
        self.stats.reads += 1;
        self.stats.read_bytes += len as u64;
        self.readers.entry(extent).or_default().reads += 1;
        self.issue(
            Command::Read { offset, len },
            priority,
            activity,
            InFlight::Read(extent, reader),
        );
    }

    pub(super) fn end_read(&mut self, extent: ExtentId) {
        let readers = self.readers.get_mut(&extent).expect("reads in flight are counted");
        readers.reads -= 1;
        if readers.reads == 0 && self.readers.remove(&extent).is_some_and(|last| last.reset_waits) {
            self.reset_behind_reads(extent);
        }
    }

    pub(super) fn reset_behind_reads(&mut self, extent: ExtentId) {
        let keeps = self.keeps(Edge::ReadBeforeReset);
        if let Some(readers) = self.readers.get_mut(&extent).filter(|_| keeps) {
            readers.reset_waits = true;
            self.stats.resets_behind_reads += 1;
        } else {
            self.stats.resets += 1;
            self.notices.push_back(Notice::Reset(extent));
        }
    }
}
