//! Digests of what a disk holds, kept up to date with every write.
//!
//! Each partition is cut into slices by a hash of the key, and a slice's digest is the sum of a
//! hash of each key and version in it. Two disks need to list only the slices that differ.

use std::sync::Arc;

use cairn_map::{Epoch, Map, PartitionId, Partitioner};
use cairn_store::{Error, Handle, Key, Observer, Stat};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::recent::Recent;
use crate::key::Parsed;

/// 2 KiB for each partition. A missed write costs the listing of a 256th of its partition.
const SLICES: usize = 256;

/// Equal digests mean equal keys and versions.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest(u64);

/// Some of a partition's slices.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slices([u64; SLICES / 64]);

impl Slices {
    pub(super) const ALL: Self = Self([u64::MAX; SLICES / 64]);

    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    fn cover(&self, key: &[u8]) -> bool {
        let slice = slice_of(xxh3_64(key));
        self.0[slice / 64] & 1 << (slice % 64) != 0
    }

    /// Keeps only those whose digests differ.
    pub(super) fn narrow(&mut self, ours: &[Digest], theirs: &[Digest]) {
        for slice in (0..SLICES).filter(|&slice| ours.get(slice) == theirs.get(slice)) {
            self.0[slice / 64] &= !(1 << (slice % 64));
        }
    }
}

fn slice_of(key_hash: u64) -> usize {
    key_hash as usize % SLICES
}

/// A disk's digests, worked out when they are first wanted and again after each split.
#[derive(Default)]
pub(in crate::upkeep) struct Digests(tokio::sync::Mutex<Option<Arc<Table>>>);

/// The digests for one number of partitions.
pub(super) struct Table {
    pub partitioner: Partitioner,
    made_at: Epoch,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    partitions: FxHashMap<PartitionId, Box<Summary>>,
    /// Whether the store has shown all that it held before, so that what comes now is news.
    walked: bool,
    /// Objects that were damaged before this opening. The store reports only what it finds anew.
    damaged: Vec<Key>,
    recent: Recent,
}

struct Summary {
    slices: [Digest; SLICES],
    entries: u64,
    tombstones: u64,
}

impl Digests {
    /// The digests for the partitions of `map`, or for later ones.
    ///
    /// A table stops following the store at a split. Whatever is concluded from it after that is
    /// void anyway: the map passes over rounds from before a split.
    pub(super) async fn table(
        &self,
        store: &Handle,
        map: &Map,
        damaged: impl FnMut(Key),
    ) -> Result<Arc<Table>, Error> {
        let mut current = self.0.lock().await;
        // A rebuilt registry may even have undone a split.
        let fits =
            |it: &&Arc<Table>| it.count() == map.partition_count() || it.made_at >= map.epoch();
        if let Some(table) = current.as_ref().filter(fits) {
            return Ok(table.clone());
        }
        *current = None;
        let table = Arc::new(Table {
            partitioner: map.partitioner(),
            made_at: map.epoch(),
            tally: Mutex::default(),
        });
        store.observe(Box::new(Watcher(table.clone()))).await?;
        let found = {
            let mut tally = table.tally.lock();
            tally.walked = true;
            std::mem::take(&mut tally.damaged)
        };
        found.into_iter().for_each(damaged);
        Ok(current.insert(table).clone())
    }
}

impl Table {
    pub fn count(&self) -> u32 {
        self.partitioner.count()
    }

    pub fn partition_of(&self, key: &[u8]) -> Option<PartitionId> {
        let parsed = Parsed::of(key)?;
        self.partitioner.partition_of(parsed.bucket, parsed.group())
    }

    pub fn slices(&self, partition: PartitionId) -> Vec<Digest> {
        let partitions = &self.tally.lock().partitions;
        partitions.get(&partition).map_or([Digest(0); SLICES], |summary| summary.slices).to_vec()
    }

    pub fn root(&self, partition: PartitionId) -> Digest {
        let partitions = &self.tally.lock().partitions;
        let slices = partitions.get(&partition).into_iter().flat_map(|summary| &summary.slices);
        Digest(slices.fold(0, |sum, digest| sum.wrapping_add(digest.0)))
    }

    pub fn recent(&self) -> Recent {
        self.tally.lock().recent.clone()
    }

    /// A test for whether a key lies in one of `slices`.
    pub fn filter(&self, slices: Vec<(PartitionId, Slices)>) -> impl Fn(&[u8]) -> bool {
        let slices: FxHashMap<_, _> = slices.into_iter().collect();
        move |key| {
            let slices = self.partition_of(key).and_then(|partition| slices.get(&partition));
            slices.is_some_and(|slices| slices.cover(key))
        }
    }

    pub fn entries(&self, partition: PartitionId) -> u64 {
        self.tally.lock().partitions.get(&partition).map_or(0, |summary| summary.entries)
    }

    pub fn has_tombstones(&self, partition: PartitionId) -> bool {
        self.tally.lock().partitions.get(&partition).is_some_and(|summary| summary.tombstones > 0)
    }
}

struct Watcher(Arc<Table>);

impl Observer for Watcher {
    fn changed(&mut self, key: &[u8], old: Option<&Stat>, new: Option<&Stat>) {
        let Some(partition) = self.0.partition_of(key) else { return };
        let key_hash = xxh3_64(key);
        let Tally { partitions, walked, damaged, recent } = &mut *self.0.tally.lock();
        match new {
            Some(_) if *walked => recent.note(key),
            Some(new) if new.is_damaged() => damaged.push(Key::copy_from_slice(key)),
            _ => {}
        }
        let summary = partitions.entry(partition).or_insert_with(|| {
            Box::new(Summary { slices: [Digest(0); SLICES], entries: 0, tombstones: 0 })
        });
        let digest = &mut summary.slices[slice_of(key_hash)].0;
        if let Some(new) = new {
            *digest = digest.wrapping_add(entry_hash(key_hash, new));
            summary.entries += 1;
            summary.tombstones += u64::from(new.object.is_none());
        }
        if let Some(old) = old {
            *digest = digest.wrapping_sub(entry_hash(key_hash, old));
            summary.entries -= 1;
            summary.tombstones -= u64::from(old.object.is_none());
        }
        if summary.entries == 0 {
            partitions.remove(&partition);
        }
    }
}

fn entry_hash(key_hash: u64, stat: &Stat) -> u64 {
    let version = stat.version;
    let fields = [version.epoch, version.counter, version.writer, version.step.into()];
    xxh3_64_with_seed(fields.map(u64::to_le_bytes).as_flattened(), key_hash)
}
