//! Writing objects, tombstones and notes, and waiting for them to be durable.

use std::pin::pin;

use bytes::Bytes;
use cairn_disk::Priority;
use futures::future::maybe_done;

use super::{Handle, Hold, Reader};
use crate::entry::Entry;
use crate::store::{Admission, Store};
use crate::{Block, Error, Header, Key, MAX_NOTE_BYTES, Pending, Segment, Version, Written};

impl Handle {
    /// Writes an object that is small enough to be in memory.
    pub fn put(&self, header: Header, body: Vec<Block>) -> Pending<Written> {
        self.put_at(Priority::Foreground, header, body)
    }

    /// The same, but unless it is in the foreground it lets other puts go first on a busy disk.
    pub fn put_at(&self, priority: Priority, header: Header, body: Vec<Block>) -> Pending<Written> {
        self.request(|store| {
            let size_bytes = body.iter().map(|block| block.bytes().len() as u64).sum();
            let upload = store.new_upload(size_bytes, priority);
            store.commit(upload, body, header, Vec::new())
        })
    }

    /// Reserves room for an object of exactly `size_bytes`, to be streamed.
    pub fn upload(&self, size_bytes: u64) -> Pending<Upload> {
        self.upload_at(Priority::Bulk, size_bytes)
    }

    /// The same. A hard disk writes a body of [`Priority::Background`] after those of clients.
    pub fn upload_at(&self, priority: Priority, size_bytes: u64) -> Pending<Upload> {
        let begin = |store: &mut Store| {
            let upload = store.new_upload(size_bytes, priority.max(Priority::Bulk));
            (upload, store.reserve(upload))
        };
        self.request_with_hold(begin, |hold, ()| Upload { hold })
    }

    /// The same, but the body's room is reserved as it arrives, so any append may find the disk full.
    /// It is for a writer who may never send what it has announced.
    pub fn stream(&self, size_bytes: u64) -> Pending<Upload> {
        let begin = |store: &mut Store| {
            let upload = store.new_upload(size_bytes, Priority::Bulk);
            store.defer_reservation(upload);
            (upload, store.reserve(upload))
        };
        self.request_with_hold(begin, |hold, ()| Upload { hold })
    }

    /// Writes an object whose body is those of `parts`, without copying them. It owns their chunks
    /// from then on, whatever becomes of the parts.
    pub fn link(&self, header: Header, parts: Vec<(Key, Version)>) -> Pending<Written> {
        self.request(|store| {
            let upload = store.new_upload(0, Priority::Foreground);
            store.commit(upload, Vec::new(), header, parts)
        })
    }

    /// The same, but like a tombstone it works on a full disk. It is for what frees room or takes
    /// over the chunks of an entry that is about to go, and adds only its metadata.
    pub fn link_when_full(&self, header: Header, parts: Vec<(Key, Version)>) -> Pending<Written> {
        self.request(|store| {
            let upload = store.new_upload(0, Priority::Foreground);
            if !parts.is_empty() || store.has_room_for_entry() {
                store.waive_admission(upload);
            }
            store.commit(upload, Vec::new(), header, parts)
        })
    }

    /// Like [`link`](Self::link), for `parts` that will stay. It needs and takes the room of a copy, as
    /// the bytes count twice after a restart, and are there twice on a disk that replaces this one.
    pub fn link_beside(&self, header: Header, parts: Vec<(Key, Version)>) -> Pending<Written> {
        self.request(|store| {
            let upload = store.new_upload(0, Priority::Foreground);
            store.charge_links(upload);
            store.commit(upload, Vec::new(), header, parts)
        })
    }

    /// Gives the object at `from` another key or version, damaged or not, and reads none of it. A fault
    /// that passes later then leaves it whole. Of its own version it replaces only the record of a loss.
    ///
    /// This works on a full disk, so `from` should be about to go.
    pub fn link_as_it_is(&self, to: (Key, Version), from: (Key, Version)) -> Pending<Written> {
        self.request(|store| store.link_as_it_is(to, from))
    }

    /// Records that this version exists and that its bytes are lost, so that no older one is
    /// taken for the latest. A put of the same version mends it.
    pub fn put_lost(&self, header: Header, size_bytes: u64) -> Pending<Written> {
        let Header { key, version, attributes, .. } = header;
        let entry = Entry::lost(version, attributes, size_bytes);
        self.request(|store| store.put_entry(key, entry, Admission::Checked))
    }

    /// If `key` is damaged at exactly this version, frees its bytes, so that it is as if
    /// [put lost](Self::put_lost).
    pub fn discard_damaged(&self, key: Key, version: Version) -> Pending<()> {
        self.request(|store| store.discard_damaged(key, version))
    }

    /// Writes a tombstone. This works on a full disk.
    pub fn delete(&self, key: Key, version: Version) -> Pending<Written> {
        self.request(|store| store.put_entry(key, Entry::tombstone(version), Admission::Checked))
    }

    /// Writes a *note*: a short value that is kept in the index itself, however far the disk is beyond
    /// its capacity. Notes are the few records that a disk keeps of itself, without which it could not
    /// take the deletes that make room.
    ///
    /// A note also replaces a tombstone of its own version. To [`stat`](Self::stat) and
    /// [`scan`](Self::scan) it looks like one.
    pub fn put_note(&self, key: Key, version: Version, value: Bytes) -> Pending<Written> {
        if value.len() > MAX_NOTE_BYTES {
            return Pending::Now(Some(Err(Error::TooLarge)));
        }
        let entry = Entry::note(version, value[..].into());
        self.request(|store| store.put_entry(key, entry, Admission::Waived))
    }

    /// Drops the entry of `key` altogether if it has exactly this version, and says whether it did.
    pub fn forget(&self, key: Key, version: Version) -> Pending<bool> {
        self.request(|store| store.forget(key, version))
    }

    /// Whether this version or an intact higher one is in the log, where only a crash or a failed
    /// disk can keep it from becoming durable. Says no if it would have to read the disk.
    pub fn has_accepted(&self, key: &[u8], version: Version) -> bool {
        self.step(|store| store.has_accepted(key, version)).unwrap_or(false)
    }

    /// Runs `work`. The writes that it submits before it first waits share one flush, where an idle
    /// disk would flush the first by itself.
    pub async fn with_one_flush<F: Future>(&self, work: F) -> F::Output {
        let mut work = pin!(maybe_done(work));
        _ = self.step(Store::plug);
        _ = futures::poll!(&mut work);
        _ = self.step(Store::unplug);
        work.as_mut().await;
        work.take_output().expect("it is done")
    }

    /// Done when every write submitted before it has been answered.
    pub fn flush(&self) -> Pending<()> {
        self.request(Store::flush)
    }

    /// The same, but only for the writes that have joined the log. It waits for no large body.
    pub fn flush_accepted(&self) -> Pending<()> {
        self.request(Store::flush_accepted)
    }
}

/// An object being written. Nothing of it is visible before the commit, and if it is dropped
/// without one, its room comes back.
pub struct Upload {
    hold: Hold,
}

impl Upload {
    /// Adds to the body. Waiting for each before the next is the backpressure.
    pub fn append(&mut self, blocks: Vec<Block>) -> Pending<()> {
        self.hold.handle.request(|store| store.append(self.hold.id, blocks))
    }

    /// Ends the body with what has been appended, though more was announced.
    pub fn cut_short(&mut self) -> Result<(), Error> {
        self.hold.handle.step(|store| store.cut_short(self.hold.id))?
    }

    /// Adds a `segment` of `reader`, which is of the same store, at the same place in the body. It is
    /// neither read nor copied, and in a [`stream`](Handle::stream) it takes no room.
    pub fn keep(&mut self, reader: &Reader, segment: Segment) -> Pending<()> {
        self.hold.handle.request(|store| store.keep(self.hold.id, reader.hold.id, segment))
    }

    /// Makes it the object of `header.key`, unless a higher version is.
    pub fn commit(mut self, header: Header) -> Pending<Written> {
        self.hold.owned = false;
        self.hold.handle.request(|store| store.commit(self.hold.id, Vec::new(), header, Vec::new()))
    }
}
