//! Uploads and readers: what keeps chunks alive, until it is dropped.

use std::ops::Range;
use std::time::Duration;

use super::Handle;
use crate::store::{HoldId, Outcome, Store};
use crate::{Block, Error, Header, Pending, Piece, Span, Stat, Written};

impl Handle {
    /// The hold is guarded from the start, so that it is released even if nobody takes the answer.
    pub(super) fn request_with_hold<T: Send + 'static, U>(
        &self,
        request: impl FnOnce(&mut Store) -> (HoldId, Outcome<T>),
        wrap: impl FnOnce(Hold, T) -> U + Send + 'static,
    ) -> Pending<U> {
        match self.step(request) {
            Ok((id, outcome)) => {
                let hold = Hold { handle: self.clone(), id, owned: true };
                self.pending(outcome, |value| wrap(hold, value))
            }
            Err(error) => Pending::Now(Some(Err(error))),
        }
    }
}

/// Releases what it holds when it is dropped.
pub(super) struct Hold {
    handle: Handle,
    id: HoldId,
    /// False once a commit has taken it over.
    owned: bool,
}

impl Drop for Hold {
    fn drop(&mut self) {
        if self.owned {
            drop(self.handle.step(|store| store.release(self.id)));
        }
    }
}

/// An object being written. Nothing of it is visible before the commit, and if it is dropped
/// without one, its room comes back.
pub struct Upload {
    pub(super) hold: Hold,
}

impl Upload {
    /// Adds to the body. Waiting for each before the next is the backpressure.
    pub fn append(&mut self, blocks: Vec<Block>) -> Pending<()> {
        self.hold.handle.request(|store| store.append(self.hold.id, blocks))
    }

    /// Makes it the object of `header.key`, unless a higher version is.
    pub fn commit(mut self, header: Header) -> Pending<Written> {
        self.hold.owned = false;
        self.hold.handle.request(|store| store.commit(self.hold.id, Vec::new(), header, Vec::new()))
    }
}

/// One version of one key. It stays readable through overwrites, deletes and garbage collection.
pub struct Reader {
    pub(super) hold: Hold,
    pub(super) stat: Stat,
}

impl Reader {
    /// What was opened.
    pub fn stat(&self) -> &Stat {
        &self.stat
    }

    /// Where to cut `range` into stretches that are best read at the same time. Asked for one
    /// after another, each would cost a hard disk a seek however close they lay.
    pub fn breaks(&self, range: Range<u64>) -> Vec<u64> {
        let Hold { handle, id, .. } = &self.hold;
        let breaks = handle.seeks().then(|| handle.step(|store| store.breaks(*id, range)).ok());
        breaks.flatten().unwrap_or_default()
    }

    /// About how long the head of a hard disk would take from its last request to the byte at
    /// `offset`.
    pub fn seek_time(&self, offset: u64) -> Duration {
        let Hold { handle, id, .. } = &self.hold;
        handle.step(|store| store.seek_time(*id, offset)).ok().flatten().unwrap_or_default()
    }

    /// Where the block ends that has the byte at `offset`, even if that cannot be read.
    pub fn end_of_block(&self, offset: u64) -> Result<Option<u64>, Error> {
        self.hold.handle.step(|store| store.end_of_block(self.hold.id, offset))
    }

    /// The room that the object's metadata takes, with that of any parts which it has linked.
    pub fn metadata_bytes(&self) -> Result<u64, Error> {
        self.hold.handle.step(|store| store.metadata_bytes(self.hold.id))
    }

    /// Reads and verifies the start of `span`. Several reads may be in flight.
    pub fn read(&self, span: Span) -> Pending<Piece> {
        self.hold.handle.request(|store| store.read(self.hold.id, span))
    }
}
