//! A leaf: a few kilobytes of sorted entries, the same in memory as on disk.
//!
//! Each entry is the length that its key shares with the one before, the rest of the key, and the
//! value. Every sixteenth shares nothing, so a search can start there.

use std::sync::Arc;

use crate::entry::Entry;
use crate::{Geometry, MAX_KEY_BYTES, codec};

const RESTART_ENTRIES: usize = 16;

type Stored<'a> = (usize, &'a [u8], &'a [u8]);

pub struct Leaf {
    bytes: Box<[u8]>,
    /// Where the entries that share nothing start.
    restarts: Box<[u32]>,
}

impl Leaf {
    /// Checks bytes from the disk, once, so that nothing else has to. Its keys must come after
    /// `after` and end with `last_key`.
    pub fn parse(
        bytes: &[u8],
        after: Option<&[u8]>,
        last_key: &[u8],
        geometry: &Geometry,
    ) -> Option<Self> {
        let (mut rest, mut key, mut restarts) = (bytes, after.unwrap_or(&[]).to_vec(), Vec::new());
        for count in 0.. {
            if rest.is_empty() {
                break;
            }
            let restart = count % RESTART_ENTRIES == 0;
            if restart {
                restarts.push((bytes.len() - rest.len()) as u32);
            }
            let (shared, suffix, value): Stored = codec::take(&mut rest)?;
            let ascends = key.get(shared..)? < suffix || (count == 0 && after.is_none());
            key.truncate(shared);
            key.extend_from_slice(suffix);
            let sound = ascends && key.len() <= MAX_KEY_BYTES && !(restart && shared > 0);
            (sound && Entry::is_plausible(value, geometry)).then_some(())?;
        }
        (key == last_key && !bytes.is_empty())
            .then(|| Self { bytes: bytes.into(), restarts: restarts.into() })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// What keeping it costs, with an allowance for the allocator and the cache's own table.
    pub fn memory_bytes(&self) -> u64 {
        (self.bytes.len() + size_of_val(&*self.restarts) + 128) as u64
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        // No key is put together: `matched` is how much of `key` the last one passed had right.
        let (mut rest, mut matched) = (&self.bytes[self.restart_for(key)..], 0);
        while let Some((shared, suffix, value)) = codec::take::<Stored>(&mut rest) {
            if shared > matched {
                continue;
            }
            let wanted = &key[shared..];
            match suffix.cmp(wanted) {
                std::cmp::Ordering::Less => matched = shared + shared_len(suffix, wanted),
                std::cmp::Ordering::Equal => return Some(value),
                std::cmp::Ordering::Greater => break,
            }
        }
        None
    }

    /// The offset of the last restart that is not after `key`, or of the first.
    fn restart_for(&self, key: &[u8]) -> usize {
        let passed = self.restarts.partition_point(|&offset| {
            codec::take::<Stored>(&mut &self.bytes[offset as usize..]).is_some_and(|e| e.1 <= key)
        });
        self.restarts[passed.saturating_sub(1)] as usize
    }
}

pub fn shared_len(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// Stands on one entry of a leaf.
pub struct LeafCursor {
    leaf: Arc<Leaf>,
    key: Vec<u8>,
    value: std::ops::Range<usize>,
}

impl LeafCursor {
    /// Stands on the first entry that is not before `from`.
    pub fn seek(leaf: Arc<Leaf>, from: &[u8]) -> Option<Self> {
        let start = leaf.restart_for(from);
        let mut cursor = Self { leaf, key: Vec::with_capacity(64), value: start..start };
        while cursor.advance() {
            if cursor.key() >= from {
                return Some(cursor);
            }
        }
        None
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    pub fn value(&self) -> &[u8] {
        &self.leaf.bytes[self.value.clone()]
    }

    /// Returns whether there was another entry.
    pub fn advance(&mut self) -> bool {
        let mut rest = &self.leaf.bytes[self.value.end..];
        let Some((shared, suffix, value)) = codec::take::<Stored>(&mut rest) else { return false };
        self.key.truncate(shared);
        self.key.extend_from_slice(suffix);
        let end = self.leaf.bytes.len() - rest.len();
        self.value = end - value.len()..end;
        true
    }
}

/// Takes entries in ascending order.
#[derive(Default)]
pub struct LeafBuilder {
    bytes: Vec<u8>,
    restarts: Vec<u32>,
    last_key: Vec<u8>,
    entries: usize,
}

impl LeafBuilder {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        let mut shared = shared_len(&self.last_key, key);
        if self.entries.is_multiple_of(RESTART_ENTRIES) {
            self.restarts.push(self.bytes.len() as u32);
            shared = 0;
        }
        codec::append(
            &(shared, codec::Slice(&key[shared..]), codec::Slice(value)),
            &mut self.bytes,
        );
        key.clone_into(&mut self.last_key);
        self.entries += 1;
    }

    /// The leaf and its last key.
    pub fn finish(self) -> (Leaf, Box<[u8]>) {
        // A copy, as shrinking in place would leave the allocator with slivers.
        let leaf = Leaf { bytes: self.bytes[..].into(), restarts: self.restarts.into() };
        (leaf, self.last_key[..].into())
    }
}
