//! The entries of a disk that it does not know to be committed.
//!
//! Every write enters its key here. What the disk had when it opened is entered by whole slices, and so
//! are keys for which there is no room. [`settle`](super::settle) takes both out again.

use std::collections::BTreeMap;

use cairn_map::PartitionId;
use cairn_store::{Key, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::digests::slice_of;
use crate::message::Slices;

/// The most memory that the keys take, and what each takes beside its name.
const MAX_BYTES: usize = 16 << 20;
const ENTRY_BYTES: usize = 128;

#[derive(Default)]
pub struct Unsettled {
    partitions: BTreeMap<PartitionId, Entries>,
    bytes: usize,
    /// How much has been entered since the last pass began.
    added_bytes: usize,
    /// How often keys were replaced by their slices.
    overflows: u64,
}

/// Those of one partition.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Entries {
    pub keys: BTreeMap<Key, Version>,
    pub slices: Slices,
}

fn size_bytes(key: &[u8]) -> usize {
    ENTRY_BYTES + key.len()
}

impl Unsettled {
    pub fn contains(&self, id: PartitionId, key: &[u8]) -> bool {
        let has =
            |it: &Entries| it.slices.cover(slice_of(xxh3_64(key))) || it.keys.contains_key(key);
        self.partitions.get(&id).is_some_and(has)
    }

    pub fn partitions(&self) -> &BTreeMap<PartitionId, Entries> {
        &self.partitions
    }

    /// Those in which anything is unsettled.
    pub fn open_partitions(&self) -> Vec<PartitionId> {
        self.partitions
            .iter()
            .filter(|(_, it)| **it != Entries::default())
            .map(|it| *it.0)
            .collect()
    }

    pub fn has_news(&self) -> bool {
        self.added_bytes > 0
    }

    /// Whether a pass should not wait for its time.
    pub fn is_filling_up(&self) -> bool {
        self.added_bytes > MAX_BYTES / 16
    }

    /// What a pass is to ask about.
    pub fn begin_pass(&mut self) -> BTreeMap<PartitionId, Entries> {
        self.added_bytes = 0;
        self.partitions.retain(|_, it| *it != Entries::default());
        self.partitions.clone()
    }

    /// For [`settle_slices`](Self::settle_slices), before the slices are looked at.
    pub fn overflows(&self) -> u64 {
        self.overflows
    }

    pub fn add_key(&mut self, id: PartitionId, key: &[u8], version: Version) {
        self.added_bytes += size_bytes(key);
        let keys = &mut self.partitions.entry(id).or_default().keys;
        // The key is copied, as it may be a slice of a large message.
        let newest = keys.entry(Key::copy_from_slice(key)).or_insert_with(|| {
            self.bytes += size_bytes(key);
            version
        });
        *newest = version.max(*newest);
        if self.bytes > MAX_BYTES
            && let Some(most) = self.partitions.values_mut().max_by_key(|it| it.keys.len())
        {
            self.overflows += 1;
            for key in std::mem::take(&mut most.keys).into_keys() {
                self.bytes -= size_bytes(&key);
                most.slices.insert(slice_of(xxh3_64(&key)));
            }
        }
    }

    /// Takes `key` out, unless it has been written since `version`.
    pub fn settle_key(&mut self, id: PartitionId, key: &[u8], version: Version) {
        let Some(Entries { keys, .. }) = self.partitions.get_mut(&id) else { return };
        if keys.get(key).is_some_and(|&newest| newest <= version) {
            keys.remove(key);
            self.bytes -= size_bytes(key);
        }
    }

    /// Takes `slices` out, unless keys may have overflowed into them since they were looked at.
    pub fn settle_slices(&mut self, id: PartitionId, slices: Slices, overflows: u64) {
        if let Some(entries) = self.partitions.get_mut(&id).filter(|_| overflows == self.overflows)
        {
            entries.slices.remove_all(slices);
        }
    }

    /// Of partition `id`, just `entries` are unsettled.
    pub fn replace(&mut self, id: PartitionId, entries: Entries) {
        let bytes = |it: &Entries| it.keys.keys().map(|key| size_bytes(key)).sum::<usize>();
        self.bytes += bytes(&entries);
        self.bytes -= self.partitions.insert(id, entries).as_ref().map_or(0, bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: PartitionId = PartitionId(0);
    const QUIET: PartitionId = PartitionId(1);

    fn version(counter: u64) -> Version {
        Version { counter, ..Version::default() }
    }

    #[test]
    fn a_key_that_is_written_during_a_pass_stays_unsettled() {
        let mut unsettled = Unsettled::default();
        [1, 2].into_iter().for_each(|counter| unsettled.add_key(BUSY, b"key", version(counter)));
        unsettled.settle_key(BUSY, b"key", version(1));
        assert!(unsettled.contains(BUSY, b"key"));
        unsettled.settle_key(BUSY, b"key", version(2));
        assert!(!unsettled.contains(BUSY, b"key") && unsettled.bytes == 0);
    }

    #[test]
    fn keys_that_overflow_stay_unsettled_and_cost_other_partitions_nothing() {
        let mut unsettled = Unsettled::default();
        let (before, keys) = (unsettled.overflows(), 0..2 * MAX_BYTES / ENTRY_BYTES);
        unsettled.add_key(QUIET, b"young", version(1));
        keys.clone().for_each(|key| unsettled.add_key(BUSY, &key.to_le_bytes(), version(1)));
        unsettled.settle_slices(BUSY, Slices::ALL, before);
        assert!(unsettled.bytes <= MAX_BYTES);
        assert!(keys.into_iter().all(|key| unsettled.contains(BUSY, &key.to_le_bytes())));
        assert!(unsettled.partitions()[&QUIET].slices.is_empty());

        unsettled.settle_slices(BUSY, Slices::ALL, unsettled.overflows());
        assert!(!unsettled.contains(BUSY, &0_usize.to_le_bytes()));
    }
}
