//! A node's cache of object bytes.
//!
//! No write invalidates anything. An entry names its version, and is used only by a get that has
//! just learned from the replicas that this is the version to answer with.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use cairn_store::{BLOCK_BYTES, Block, Key, Stat, Version};
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{Equivalent, OptionsBuilder, Weighter};
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

use crate::message::{Contents, Window, length};

/// After this many hits an entry is offered to coordinators too. Each copy costs cache that could
/// hold something else, so only keys busy enough to burden their replica are worth it.
const HOT_HITS: u32 = 256;

/// What an entry costs beside its key and bytes.
const ENTRY_BYTES: u64 = 320;

/// One window of one version of an object.
#[derive(Debug)]
pub(crate) struct Entry {
    pub stat: Stat,
    /// Only the window that an object was opened with has it.
    metadata: Option<Bytes>,
    window: Window,
    hits: AtomicU32,
}

impl Entry {
    /// What opening `range` would give, if it is all here.
    pub fn contents(&self, range: &Range<u64>, with_metadata: bool) -> Option<Contents> {
        let metadata = if with_metadata { self.metadata.clone()? } else { Bytes::new() };
        Some(Contents { metadata, window: self.window.narrowed(range)?, lease: None, hot: false })
    }

    /// Counts a use, and says whether there have been many.
    pub fn hit(&self) -> bool {
        self.hits.load(Relaxed) >= HOT_HITS || self.hits.fetch_add(1, Relaxed) >= HOT_HITS
    }
}

pub(crate) struct Cache {
    entries: quick_cache::sync::Cache<Slot<Key>, Arc<Entry>, Weight, Xxh3DefaultBuilder>,
    window_bytes: u64,
    /// One read of a larger object would sweep much of the cache away.
    max_object_bytes: u64,
}

impl Cache {
    pub fn new(capacity_bytes: u64, window_bytes: u64) -> Self {
        // An entry must fit well within its shard.
        let shards = (capacity_bytes / (8 * window_bytes)).clamp(1, 64);
        let options = OptionsBuilder::new()
            .shards(1 << shards.ilog2())
            .weight_capacity(capacity_bytes)
            .estimated_items_capacity((capacity_bytes / 16384).max(16) as usize)
            .build()
            .expect("both capacities are given");
        let (hasher, lifecycle) = (Xxh3DefaultBuilder::new(), DefaultLifecycle::default());
        let entries = quick_cache::sync::Cache::with_options(options, Weight, hasher, lifecycle);
        Self { entries, window_bytes, max_object_bytes: capacity_bytes / 4 }
    }

    /// The entry, of whatever version, for the window in which `offset` lies.
    pub fn get(&self, key: &[u8], offset: u64) -> Option<Arc<Entry>> {
        self.entries.get(&Slot(key, offset / self.window_bytes))
    }

    /// Keeps `window`, which was read for `range`.
    pub fn insert(
        &self,
        key: &[u8],
        range: &Range<u64>,
        stat: Stat,
        metadata: Option<&Bytes>,
        window: &Window,
    ) {
        if stat.object.is_none_or(|object| object.size_bytes > self.max_object_bytes) {
            return;
        }
        let entry = Entry {
            stat,
            metadata: metadata.map(|metadata| Bytes::copy_from_slice(metadata)),
            window: Window { offset: window.offset, blocks: compact(&window.blocks) },
            hits: AtomicU32::new(0),
        };
        let slot = Slot(Bytes::copy_from_slice(key), range.start / self.window_bytes);
        self.entries.insert(slot, Arc::new(entry));
    }

    /// Drops the first window of `key`, if it is still of this version.
    pub fn remove(&self, key: &[u8], version: Version) {
        self.entries.remove_if(&Slot(key, 0), |entry| entry.stat.version == version);
    }

    pub fn used_bytes(&self) -> u64 {
        self.entries.weight()
    }
}

/// A lone short block is a slice of a padded disk buffer that may be several times its size, and
/// would keep all of that alive.
fn compact(blocks: &[Block]) -> Vec<Block> {
    match blocks {
        [block] if block.bytes().len() < BLOCK_BYTES => {
            let copy = Block::verified(Bytes::copy_from_slice(block.bytes()), block.checksum());
            vec![copy.expect("a block in memory no longer matches its checksum")]
        }
        _ => blocks.to_vec(),
    }
}

/// A key, and the index of a window.
#[derive(PartialEq, Eq, Hash)]
struct Slot<K>(K, u64);

impl Equivalent<Slot<Key>> for Slot<&[u8]> {
    fn equivalent(&self, other: &Slot<Key>) -> bool {
        self.1 == other.1 && self.0 == other.0
    }
}

#[derive(Clone)]
struct Weight;

impl Weighter<Slot<Key>, Arc<Entry>> for Weight {
    fn weight(&self, slot: &Slot<Key>, entry: &Arc<Entry>) -> u64 {
        let metadata_bytes = entry.metadata.as_ref().map_or(0, Bytes::len);
        ENTRY_BYTES + (slot.0.len() + metadata_bytes) as u64 + length(&entry.window.blocks)
    }
}
