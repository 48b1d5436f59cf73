//! A run: an immutable sorted sequence of leaves, and the directory that finds them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::filter::{Filter, KeyHash};
use super::guide::Guide;
use super::leaf::{Leaf, LeafBuilder};
use super::{IndexStream, LeafCache, LeafId, Mirrored};
use crate::medium::Medium;
use crate::place::ExtentId;
use crate::{Geometry, codec};

/// Tells runs apart for as long as the disk is open.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct RunId(pub u64);

/// What the directory says about a leaf.
#[derive(Serialize, Deserialize)]
pub struct LeafSummary {
    pub last_key: Box<[u8]>,
    pub filter: Filter,
    pub stored: Mirrored,
}

pub struct Run {
    pub id: RunId,
    /// No entry in it was written later than this, by the extents' clock.
    pub cut_at: u64,
    pub leaves: Vec<LeafSummary>,
    /// Over the leaves' last keys, once the run is complete.
    guide: Guide,
    /// Where `leaves` is stored, as pieces that each hold whole summaries.
    pub directory: Vec<Mirrored>,
    /// What it takes on disk, counting one copy.
    pub bytes: u64,
    /// What it takes in memory, without its leaves.
    pub memory_bytes: u64,
    pub extents: BTreeSet<ExtentId>,
}

impl Run {
    pub fn new(id: RunId, cut_at: u64) -> Self {
        let (leaves, guide, directory, extents) = Default::default();
        Self { id, cut_at, leaves, guide, directory, bytes: 0, memory_bytes: 0, extents }
    }

    /// Adds a piece of the directory that was read from disk, if it makes sense.
    pub fn load_piece(
        &mut self,
        stored: Mirrored,
        mut bytes: &[u8],
        geometry: &Geometry,
    ) -> Option<()> {
        while !bytes.is_empty() {
            let summary: LeafSummary = codec::take(&mut bytes)?;
            let ascends = self.leaves.last().is_none_or(|last| last.last_key < summary.last_key);
            (ascends && summary.stored.is_plausible(geometry)).then_some(())?;
            self.add_leaf(summary);
        }
        self.add_piece(stored);
        Some(())
    }

    /// Makes it searchable. No leaf can be added afterwards.
    pub fn complete(mut self) -> Arc<Self> {
        self.guide = Guide::new(self.leaves.len(), |leaf| &self.leaves[leaf].last_key);
        self.memory_bytes += self.guide.memory_bytes();
        Arc::new(self)
    }

    /// The first leaf that may hold `key` or anything after it.
    pub fn leaf_from(&self, key: &[u8]) -> Option<usize> {
        self.guide.first_from(key, |leaf| &self.leaves[leaf].last_key)
    }

    pub fn leaf_id(&self, leaf: usize) -> LeafId {
        (self.id, leaf)
    }

    pub fn parse_leaf(&self, leaf: usize, bytes: &[u8], geometry: &Geometry) -> Option<Leaf> {
        let after = leaf.checked_sub(1).map(|before| &*self.leaves[before].last_key);
        Leaf::parse(bytes, after, &self.leaves[leaf].last_key, geometry)
    }

    /// Everything that it has on disk.
    pub fn stored(&self) -> impl Iterator<Item = Mirrored> + Clone {
        self.leaves.iter().map(|leaf| leaf.stored).chain(self.directory.iter().copied())
    }

    fn add_leaf(&mut self, summary: LeafSummary) {
        let heap_bytes = summary.last_key.len() + summary.filter.len() + 32;
        self.memory_bytes += (size_of::<LeafSummary>() + heap_bytes) as u64;
        self.count(summary.stored);
        self.leaves.push(summary);
    }

    fn add_piece(&mut self, stored: Mirrored) {
        self.count(stored);
        self.directory.push(stored);
    }

    fn count(&mut self, stored: Mirrored) {
        self.bytes += u64::from(stored.bytes);
        self.extents.insert(stored.place.extent);
    }
}

/// Makes a run from entries in ascending order.
pub struct RunBuilder {
    pub run: Run,
    leaf_bytes: usize,
    leaf: LeafBuilder,
    keys: Vec<KeyHash>,
    /// Leaves that are complete and have no place on disk yet.
    cut: VecDeque<(Leaf, Box<[u8]>, Filter)>,
    /// The summaries that are not yet in a piece of the directory.
    piece: Vec<u8>,
    pub finished: bool,
}

impl RunBuilder {
    pub fn new(run: Run, leaf_bytes: u32) -> Self {
        let (leaf, keys, cut, piece) = Default::default();
        let leaf_bytes = leaf_bytes as usize;
        Self { run, leaf_bytes, leaf, keys, cut, piece, finished: false }
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        self.leaf.push(key, value);
        self.keys.push(KeyHash::of(key));
        if self.leaf.len() >= self.leaf_bytes {
            self.cut_leaf();
        }
    }

    /// There are no more entries. The run is complete after the next successful `store`.
    pub fn finish(&mut self) {
        self.cut_leaf();
        self.finished = true;
    }

    /// Appends what is ready to `stream`. Fails, and may be called again, if it would take one of
    /// the last `leave_free` extents.
    pub fn store<R>(
        &mut self,
        stream: &mut IndexStream,
        medium: &mut Medium<R>,
        cache: &mut LeafCache,
        leave_free: u32,
    ) -> Option<()> {
        loop {
            let last = self.finished && self.cut.is_empty() && !self.piece.is_empty();
            if last || self.piece.len() >= medium.geometry.piece_bytes() as usize {
                self.run.add_piece(stream.append(medium, &self.piece, leave_free)?);
                self.piece.clear();
                self.run.leaves.shrink_to_fit();
            }
            let Some((leaf, ..)) = self.cut.front() else { return Some(()) };
            let stored = stream.append(medium, leaf.bytes(), leave_free)?;
            let (leaf, last_key, filter) = self.cut.pop_front()?;
            cache.insert(self.run.leaf_id(self.run.leaves.len()), Arc::new(leaf));
            let summary = LeafSummary { last_key, filter, stored };
            codec::append(&summary, &mut self.piece);
            self.run.add_leaf(summary);
        }
    }

    fn cut_leaf(&mut self) {
        if !self.keys.is_empty() {
            let (leaf, last_key) = std::mem::take(&mut self.leaf).finish();
            self.cut.push_back((leaf, last_key, Filter::of(&self.keys)));
            self.keys.clear();
        }
    }
}
