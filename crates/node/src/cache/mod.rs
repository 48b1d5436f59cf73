//! A node's cache of object bytes.
//!
//! No answer depends on a write invalidating anything. An entry names its version, and is used only by a get that has
//! just learned from the replicas that this is the version to answer with.

pub mod flash;
mod shard;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use cairn_store::{Block, Stat, Version};
use parking_lot::RwLock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::flash::Flash;
use self::shard::Shard;
use crate::message::{Contents, Window, length};
use crate::policy::{Budget, Share};

/// After this many hits an entry is offered to coordinators too. Each copy costs cache that could
/// hold something else, so only keys busy enough to burden their replica are worth it.
const HOT_HITS: u32 = 256;

/// A hard disk transfers about this much in the time of a seek.
const SEEK_BYTES: u64 = 1 << 20;

/// What an entry costs beside its key and bytes.
const ENTRY_BYTES: u64 = 320;

/// Why a node is offered an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Gets of the key look for it here.
    Home,
    /// The key's home is offered it too.
    Spare,
}

/// One window of one version of an object.
#[derive(Debug)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Entry {
    key: Box<[u8]>,
    pub stat: Stat,
    /// Only the window that an object was opened with has it.
    metadata: Option<Bytes>,
    window: Window,
    hits: AtomicU32,
    /// What it takes of the cache.
    bytes: u64,
    role: Role,
}

impl Entry {
    /// What opening `range` would give, if it is all here.
    pub fn contents(&self, range: &Range<u64>, with_metadata: bool) -> Option<Contents> {
        let metadata = if with_metadata { self.metadata.clone()? } else { Bytes::new() };
        Some(Contents {
            metadata,
            window: self.window.narrowed(range)?,
            lease: None,
            hot: false,
            cached: true,
            seeks: false,
        })
    }

    /// Counts a use, and says whether there have been many.
    pub fn hit(&self) -> bool {
        self.hits.load(Relaxed) >= HOT_HITS || self.hits.fetch_add(1, Relaxed) >= HOT_HITS
    }
}

/// A node's cache in memory.
pub struct Cache {
    shards: Box<[RwLock<Shard>]>,
    window_bytes: u64,
    /// For bodies that will be offered once they are committed.
    staged: Budget,
    longest_staged_bytes: u64,
}

impl Cache {
    /// An empty one, whose entries are at most a window long.
    pub fn new(capacity_bytes: u64, window_bytes: u64) -> Self {
        // An entry must fit well within its shard.
        let count = (capacity_bytes / (8 * window_bytes)).clamp(1, 64);
        let shards = (0..count).map(|_| RwLock::new(Shard::new(capacity_bytes / count))).collect();
        let staged = Budget::new(capacity_bytes / 8);
        Self { shards, window_bytes, staged, longest_staged_bytes: capacity_bytes / 32 }
    }

    /// The entry, of whatever version, for the window in which `offset` lies.
    pub fn get(&self, key: &[u8], offset: u64) -> Option<Arc<Entry>> {
        let (slot, shard) = self.slot(key, offset);
        let shard = shard.read();
        let entry = shard.get(slot).filter(|entry| *entry.key == *key)?;
        shard.count_use(slot);
        Some(entry.clone())
    }

    /// Counts a use of the window at `offset` that is not here.
    pub fn count_use(&self, key: &[u8], offset: u64) {
        let (slot, shard) = self.slot(key, offset);
        shard.write().count_miss(slot);
    }

    /// Whether `range` of one window would probably be kept, if it were read now.
    pub fn would_keep(&self, key: &[u8], range: &Range<u64>) -> bool {
        let (slot, shard) = self.slot(key, range.start);
        shard.write().would_admit(slot, ENTRY_BYTES + range.end - range.start)
    }

    /// Keeps `window`, which was read for `range`, if it is worth the room.
    pub fn insert(
        &self,
        key: &[u8],
        range: &Range<u64>,
        stat: Stat,
        metadata: Option<&Bytes>,
        window: &Window,
    ) {
        self.count_use(key, range.start);
        self.fill(key, range.start, stat, metadata, window);
    }

    /// The same for the window at `offset`, whose use has been counted.
    pub fn fill(
        &self,
        key: &[u8],
        offset: u64,
        stat: Stat,
        metadata: Option<&Bytes>,
        window: &Window,
    ) {
        let (slot, shard) = self.slot(key, offset);
        Self::keep(&mut shard.write(), (slot, Role::Home), key, stat, metadata, window);
    }

    /// Memory for holding on to a body that is being streamed, unless it is too long to be offered.
    pub fn stage(&self, size_bytes: u64) -> Option<Share> {
        (size_bytes <= self.longest_staged_bytes).then(|| self.staged.take(size_bytes))?
    }

    /// Whether even a copy of what another node has cached is better than nothing.
    pub fn has_room_to_spare(&self, key: &[u8]) -> bool {
        self.slot(key, 0).1.read().has_room_to_spare()
    }

    /// Keeps a whole body that has just been put, or read from another node's disk, if it is worth
    /// the room. This counts as no use.
    pub fn offer(&self, key: &[u8], stat: Stat, metadata: &Bytes, body: &[Block], role: Role) {
        let mut rest = Window { offset: 0, blocks: body.to_vec() };
        while !rest.blocks.is_empty() {
            let mut window = rest;
            rest = window.split_off(self.window_bytes);
            if window.blocks.is_empty() {
                return;
            }
            let (slot, shard) = self.slot(key, window.offset);
            let metadata = (window.offset == 0).then_some(metadata);
            Self::keep(&mut shard.write(), (slot, role), key, stat, metadata, &window);
        }
    }

    /// An entry has copies of its own, so that it takes what it is charged. What it is given may be
    /// slices of a far longer buffer: a read from a disk or from flash, or a message.
    fn keep(
        shard: &mut Shard,
        (slot, role): (u64, Role),
        key: &[u8],
        stat: Stat,
        metadata: Option<&Bytes>,
        window: &Window,
    ) {
        let labels = key.len() + metadata.map_or(0, Bytes::len);
        let bytes = ENTRY_BYTES + labels as u64 + length(&window.blocks);
        if shard.admit(slot, bytes, role) {
            let blocks = window.blocks.iter().map(Block::detached).collect();
            let entry = Entry {
                key: key.into(),
                stat,
                metadata: metadata.map(|metadata| Bytes::copy_from_slice(metadata)),
                window: Window { offset: window.offset, blocks },
                hits: AtomicU32::new(0),
                bytes,
                role,
            };
            shard.insert(slot, Arc::new(entry));
        }
    }

    /// Drops the windows of `key` if they are of a version that `outdated` picks, and says whether
    /// there were any.
    pub fn remove(&self, key: &[u8], outdated: impl Fn(Version) -> bool) -> bool {
        let Some(first) = self.get(key, 0).filter(|entry| outdated(entry.stat.version)) else {
            return false;
        };
        let size_bytes = first.stat.size_bytes();
        for offset in (0..size_bytes.max(1)).step_by(self.window_bytes as usize) {
            let (slot, shard) = self.slot(key, offset);
            shard.write().remove(slot);
        }
        true
    }

    /// The size of all entries.
    pub fn used_bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.read().used_bytes).sum()
    }

    fn slot(&self, key: &[u8], offset: u64) -> (u64, &RwLock<Shard>) {
        let slot = xxh3_64_with_seed(key, offset / self.window_bytes + 1);
        (slot, &self.shards[(slot >> 56) as usize % self.shards.len()])
    }
}
