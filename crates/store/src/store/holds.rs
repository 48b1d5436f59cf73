//! Chunks that are needed although the index may not say so: those of uploads not yet committed,
//! and those of objects that were replaced while somebody was reading them.
//!
//! A hold keeps bytes alive, but does not keep them in place. Garbage collection moves held chunks
//! like any others and tells the hold, so a slow client cannot stop an extent from being reset.

use std::collections::{HashMap, VecDeque};

use cairn_disk::Priority;
use rustc_hash::FxHashMap;

use super::Medium;
use super::space::Need;
use crate::chunk::Chunk;
use crate::entry::{Chunks, Entry};
use crate::scheduler::Dependency;
use crate::{Block, Geometry, Key};

/// Names an upload or a reader.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct HoldId(u64);

#[derive(Default)]
pub struct Upload {
    /// As announced.
    pub size_bytes: u64,
    /// Its chunks wait rather than make the commit of small puts slow.
    pub gives_way: bool,
    /// No client waits for it.
    pub is_copy: bool,
    /// The bytes in its buffer have given way for long enough, and take their turn among the puts.
    pub overdue: bool,
    /// The rest of its body goes to pieces of its own, and not to the log.
    pub is_apart: bool,
    /// The writes of its pieces so far.
    pub written: Dependency,
    pub received_bytes: u64,
    /// Received, and not in the log yet.
    pub buffer: VecDeque<Block>,
    pub buffer_bytes: u64,
    pub chunks: Chunks,
    /// The room promised to what is not in the log yet. `None` until the upload is admitted.
    pub reserved_bytes: Option<u64>,
    /// How much of the body gets its room only when it arrives.
    pub unreserved_bytes: u64,
    /// What it added to [`Holds::committed_bytes`].
    pub committed_bytes: u64,
    /// The chunks that it links take room for it too, as if it had a copy of them.
    pub pays_for_links: bool,
    /// Its last chunk, with the metadata, is in the log.
    pub complete: bool,
    /// Garbage collection found that one of its chunks had rotted.
    pub damaged: bool,
}

impl Upload {
    /// What its next chunk needs in order to join the log.
    pub fn need_in_log(&self) -> Need {
        if self.gives_way && !self.overdue { Need::Stream } else { Need::Chunk }
    }

    /// How many blocks of the buffer would make a chunk after the first `skipped`, and their bytes.
    pub fn chunk_after(&self, skipped: usize, geometry: &Geometry) -> (usize, u32) {
        let (mut blocks, mut bytes) = (0, 0);
        for block in self.buffer.range(skipped..) {
            (blocks, bytes) = (blocks + 1, bytes + block.bytes().len() as u32);
            if bytes == geometry.chunk_bytes() || !bytes.is_multiple_of(geometry.block_bytes) {
                break;
            }
        }
        (blocks, bytes)
    }
}

/// One version of one object, shared by all who are reading it.
pub struct Snapshot {
    pub key: Key,
    pub entry: Entry,
    readers: u32,
    /// The index has moved on, so its chunks are held in its own name.
    orphaned: bool,
}

#[derive(Default)]
pub struct Holds {
    uploads: FxHashMap<HoldId, Upload>,
    /// Each reader's snapshot, once it has one. A snapshot has the id of its first reader.
    readers: FxHashMap<HoldId, Option<HoldId>>,
    snapshots: FxHashMap<HoldId, Snapshot>,
    /// The snapshots that the index still agrees with. Clients choose the keys, so the hash is
    /// seeded at random. No order depends on it.
    current: HashMap<Key, HoldId>,
    next_id: u64,
    /// The sum of the uploads' reservations.
    pub reserved_bytes: u64,
    /// What commits have brought that wait for their turn in the log.
    pub committed_bytes: u64,
    /// The writes of the last piece of a copy.
    pub copied: Dependency,
}

impl Holds {
    pub fn new_upload(&mut self, size_bytes: u64, priority: Priority, is_apart: bool) -> HoldId {
        let id = self.next_id();
        let (gives_way, is_copy) =
            (priority != Priority::Foreground, priority == Priority::Background);
        self.uploads
            .insert(id, Upload { size_bytes, gives_way, is_copy, is_apart, ..Upload::default() });
        id
    }

    pub fn new_reader(&mut self) -> HoldId {
        let id = self.next_id();
        self.readers.insert(id, None);
        id
    }

    pub fn upload(&mut self, id: HoldId) -> Option<&mut Upload> {
        self.uploads.get_mut(&id)
    }

    /// What uploads have in memory.
    pub fn gathered_bytes(&self) -> u64 {
        self.uploads.values().map(|upload| upload.buffer_bytes).sum()
    }

    pub fn mark_overdue(&mut self) {
        self.uploads.values_mut().for_each(|upload| upload.overdue = true);
    }

    pub fn snapshot(&self, reader: HoldId) -> Option<&Snapshot> {
        self.snapshots.get(self.readers.get(&reader)?.as_ref()?)
    }

    /// Gives `reader`, unless it has gone, the entry that the index now has for `key`.
    pub fn open(&mut self, reader: HoldId, key: &Key, entry: Entry) {
        let Some(slot) = self.readers.get_mut(&reader) else { return };
        let id = *self.current.entry(key.clone()).or_insert(reader);
        *slot = Some(id);
        let new = || Snapshot { key: key.clone(), entry, readers: 0, orphaned: false };
        self.snapshots.entry(id).or_insert_with(new).readers += 1;
    }

    /// Gives `reader`, unless it has gone, what `other` has open.
    pub fn join(&mut self, reader: HoldId, other: HoldId) {
        let id = self.readers[&other].expect("it has something open");
        let Some(slot) = self.readers.get_mut(&reader) else { return };
        *slot = Some(id);
        self.snapshots.get_mut(&id).expect("a snapshot outlives its readers").readers += 1;
    }

    /// Follows a change to the index. Readers follow their object when it is moved or found
    /// damaged. When it is replaced, even by a mended copy, they keep the chunks that they have.
    pub fn entry_changed(&mut self, key: &[u8], new: Option<&Entry>, medium: &mut Medium) {
        let Some(snapshot) = self.current.get(key).and_then(|id| self.snapshots.get_mut(id)) else {
            return;
        };
        let nonces =
            |entry: &Entry| entry.chunks().iter().map(|chunk| chunk.nonce).collect::<Vec<_>>();
        let old = &snapshot.entry;
        match new.filter(|new| new.version == old.version && nonces(new) == nonces(old)) {
            Some(new) => snapshot.entry = new.clone(),
            None => {
                snapshot.orphaned = true;
                snapshot.entry.chunks().iter().for_each(|chunk| hold(chunk, medium));
                self.current.remove(key);
            }
        }
    }

    /// Notes that `chunk` of an upload has its place.
    pub fn add_chunk(&mut self, id: HoldId, chunk: Chunk, medium: &mut Medium) {
        let Some(upload) = self.uploads.get_mut(&id) else { return };
        let reserved = upload.reserved_bytes.get_or_insert(0);
        let spent = u64::from(chunk.footprint(&medium.geometry)).min(*reserved);
        *reserved -= spent;
        self.reserved_bytes -= spent;
        upload.chunks.push(chunk);
        hold(&chunk, medium);
    }

    /// Adds a `chunk` that has an owner already, and so needs no room.
    pub fn share_chunk(&mut self, id: HoldId, chunk: Chunk, medium: &mut Medium) {
        let Some(upload) = self.uploads.get_mut(&id) else { return };
        upload.received_bytes += u64::from(chunk.body_bytes);
        upload.unreserved_bytes = upload.unreserved_bytes.saturating_sub(chunk.body_bytes.into());
        upload.chunks.push(chunk);
        medium.extents.sharing.link(&[chunk]);
        hold(&chunk, medium);
    }

    pub fn release(&mut self, id: HoldId, medium: &mut Medium) {
        if let Some(upload) = self.uploads.remove(&id) {
            self.reserved_bytes -= upload.reserved_bytes.unwrap_or(0);
            self.committed_bytes -= upload.committed_bytes;
            upload.chunks.iter().for_each(|chunk| unhold(chunk, medium));
        }
        let Some(Some(id)) = self.readers.remove(&id) else { return };
        let snapshot = self.snapshots.get_mut(&id).expect("a snapshot outlives its readers");
        snapshot.readers -= 1;
        if snapshot.readers == 0 {
            if snapshot.orphaned {
                snapshot.entry.chunks().iter().for_each(|chunk| unhold(chunk, medium));
            } else {
                self.current.remove(&snapshot.key);
            }
            self.snapshots.remove(&id);
        }
    }

    /// Every chunk that is held, once for each hold.
    pub fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        let orphans = self.snapshots.values().filter(|snapshot| snapshot.orphaned);
        let uploaded = self.uploads.values().flat_map(|upload| &upload.chunks);
        uploaded.chain(orphans.flat_map(|snapshot| snapshot.entry.chunks()))
    }

    /// Points the holds at the new place of each chunk that `moved` knows, and says was intact.
    pub fn relocate(
        &mut self,
        moved: impl Fn(&Chunk) -> Option<(Chunk, bool)>,
        medium: &mut Medium,
    ) {
        let mut follow = |chunks: &mut Chunks| {
            let mut intact = true;
            for chunk in chunks {
                let Some((new, was_intact)) = moved(chunk) else { continue };
                hold(&new, medium);
                unhold(&std::mem::replace(chunk, new), medium);
                intact &= was_intact;
            }
            intact
        };
        for upload in self.uploads.values_mut() {
            upload.damaged |= !follow(&mut upload.chunks);
        }
        let orphans = self.snapshots.values_mut().filter(|snapshot| snapshot.orphaned);
        for object in orphans.filter_map(|snapshot| snapshot.entry.object.as_mut()) {
            follow(&mut object.chunks);
        }
    }

    fn next_id(&mut self) -> HoldId {
        self.next_id += 1;
        HoldId(self.next_id)
    }
}

fn hold(chunk: &Chunk, medium: &mut Medium) {
    medium.extents.add_owner(chunk, &medium.geometry);
    medium.extents.hold(chunk.place.extent, chunk.footprint(&medium.geometry).into());
}

fn unhold(chunk: &Chunk, medium: &mut Medium) {
    medium.extents.remove_owner(chunk, &medium.geometry);
    medium.extents.unhold(chunk.place.extent, chunk.footprint(&medium.geometry).into());
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use super::*;

    #[test]
    fn clients_cannot_know_which_keys_collide() {
        let hash = || Holds::default().current.hasher().hash_one(b"key");
        assert_ne!(hash(), hash());
    }
}
