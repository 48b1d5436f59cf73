//! Looking keys up, listing them, and reading objects.

use std::ops::Range;
use std::time::Duration;

use super::{Handle, Hold};
use crate::store::{Outcome, Store};
use crate::{Error, Key, Noted, Page, Pending, Piece, Segment, Sight, Span, Stat};

impl Handle {
    /// What the index has for `key`.
    pub fn stat(&self, key: Key) -> Pending<Option<Stat>> {
        self.stat_with(key, Sight::Latest)
    }

    /// The same, or what it had before writes that are not yet durable.
    pub fn stat_with(&self, key: Key, sight: Sight) -> Pending<Option<Stat>> {
        self.request(|store| store.stat(key, sight))
    }

    /// What [`stat`](Self::stat) would say, if it can without reading the disk or waiting for it.
    pub fn peek(&self, key: &[u8]) -> Option<Option<Stat>> {
        self.step(|store| store.peek(key)).ok()?
    }

    /// Opens what `key` has now, tombstone or object, and keeps it readable whatever comes later.
    pub fn open(&self, key: Key) -> Pending<Option<Reader>> {
        self.open_with(key, Sight::Latest)
    }

    /// The same, or what it had before writes that are not yet durable.
    pub fn open_with(&self, key: Key, sight: Sight) -> Pending<Option<Reader>> {
        self.request_with_hold(
            |store| store.open(key, sight),
            |hold, stat| Some(Reader { hold, stat: stat? }),
        )
    }

    /// Up to `limit` entries with keys in `start..end`, as they were at one moment.
    pub fn scan(&self, start: Key, end: Option<Key>, limit: usize) -> Pending<Page> {
        self.request(|store| store.scan(start, end, limit))
    }

    /// The same, for saving what is left of a damaged disk. It leaves out the keys that a lost leaf
    /// of the index has or may have, so it shows only what [`stat`](Self::stat) would.
    pub async fn scan_readable(
        &self,
        start: Key,
        end: Option<Key>,
        limit: usize,
    ) -> Result<Page, Error> {
        self.past_lost_leaves(|store| store.scan_readable(start.clone(), end.clone(), limit)).await
    }

    /// Like [`scan`](Self::scan), but tombstones are left out. They count toward `limit`.
    pub fn scan_past_tombstones(&self, range: Range<Key>, limit: usize) -> Pending<Page> {
        self.request(|store| store.scan_past_tombstones(range, limit))
    }

    /// A page of just the first entry in `range`, as [`stat_with`](Self::stat_with) would show it.
    pub fn first(&self, range: Range<Key>, sight: Sight) -> Pending<Page> {
        self.request(|store| store.first(range, sight))
    }

    /// The note under `key`, or else the version of whatever is there.
    pub fn note(&self, key: Key) -> Pending<Option<Noted>> {
        self.request(|store| store.note(key))
    }

    /// The same for each key that [`scan_readable`](Self::scan_readable) would show.
    pub async fn notes(
        &self,
        start: Key,
        end: Option<Key>,
        limit: usize,
    ) -> Result<Page<Noted>, Error> {
        self.past_lost_leaves(|store| store.notes(start.clone(), end.clone(), limit)).await
    }

    async fn past_lost_leaves<T: Send + 'static>(
        &self,
        scan: impl Fn(&mut Store) -> Outcome<T>,
    ) -> Result<T, Error> {
        loop {
            match self.request(&scan).await {
                // One more leaf is known to be lost, and the next try passes over it.
                Err(Error::Unknown) => {}
                page => return page,
            }
        }
    }

    /// How many leaves of the index have been found lost in both copies.
    pub fn lost_leaves(&self) -> Result<usize, Error> {
        self.step(|store| store.lost_leaves())
    }

    /// A scan to the end of the index, for work that no client waits for: the `wanted` among the
    /// next `limit` entries. With `newest` it may leave out any key that was not among the last
    /// written: it looks only at the memtables, and at the newest runs up to about so many entries.
    pub fn browse(
        &self,
        newest: Option<u64>,
        start: Key,
        limit: usize,
        wanted: impl Fn(&[u8]) -> bool + Send + 'static,
    ) -> Pending<Page> {
        self.request(|store| store.browse(newest, start, limit, wanted))
    }

    /// The date of the latest object that was deleted or forgotten under `key` since the store
    /// opened, or 0. Only the latest few thousand dates are remembered.
    pub fn removed_date_ms(&self, key: &[u8]) -> u64 {
        self.step(|store| store.removed_dates.date_ms(key)).unwrap_or(0)
    }

    /// Forgets those of [these dates](Self::removed_date_ms) that are later than `last_ms`.
    pub fn forget_removed_dates_after(&self, last_ms: u64) {
        _ = self.step(|store| store.removed_dates.forget_after(last_ms));
    }
}

/// One version of one key. It stays readable through overwrites, deletes and garbage collection.
pub struct Reader {
    pub(super) hold: Hold,
    stat: Stat,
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

    /// As much of the body as has chunks, in order.
    pub fn segments(&self) -> Result<Vec<Segment>, Error> {
        self.hold.handle.step(|store| store.segments(self.hold.id))
    }

    /// Reads and verifies the start of `span`. Several reads may be in flight.
    pub fn read(&self, span: Span) -> Pending<Piece> {
        self.hold.handle.request(|store| store.read(self.hold.id, span))
    }
}
