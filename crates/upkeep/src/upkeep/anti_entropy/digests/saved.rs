//! The digests as the store's checkpoints keep them, so that an opening need not read the index.

use std::collections::{BTreeMap, BTreeSet};

use cairn_map::{BucketId, PartitionId, Partitioner};
use cairn_store::{Birth, Key};
use serde::{Deserialize, Serialize};

use super::{Summary, Table};
use crate::Usage;
use crate::key::Kind;
use crate::message::Digest;

/// Digests that were saved under another are worked out afresh. Raise the first number with any change
/// to [`SavedDigests`], or to how a key's partition, slice, digest or usage is found.
const FORMAT: [u8; 2] = [4, Kind::ALL.len() as u8];
/// The store is locked while they are copied.
const MAX_DAMAGED_KEYS: usize = 4096;

#[derive(Serialize, Deserialize)]
struct SavedDigests {
    partitioner: Partitioner,
    partitions: Vec<SavedPartition>,
    damaged: BTreeSet<Key>,
    marker_bytes: BTreeMap<BucketId, u64>,
}

/// Empty slices are left out.
#[derive(Serialize, Deserialize)]
struct SavedPartition {
    id: PartitionId,
    entries: u64,
    objects: Vec<(u8, Digest)>,
    tombstones: Vec<(Birth, u8, (Digest, i64))>,
    usage: BTreeMap<BucketId, Usage>,
    disputes: u64,
}

impl SavedPartition {
    fn of(
        id: PartitionId,
        Summary { objects, tombstones, entries, usage, disputes }: &Summary,
    ) -> Self {
        let objects = (0..=u8::MAX).zip(*objects).filter(|(_, it)| *it != Digest::default());
        let tombstones = tombstones.iter().map(|(&(born, slice), &sum)| (born, slice as u8, sum));
        Self {
            id,
            entries: *entries,
            objects: objects.collect(),
            tombstones: tombstones.collect(),
            usage: usage.clone(),
            disputes: *disputes,
        }
    }

    fn into_summary(self) -> Box<Summary> {
        let mut summary = Summary::empty();
        (summary.entries, summary.usage) = (self.entries, self.usage);
        summary.disputes = self.disputes;
        for (slice, digest) in self.objects {
            summary.objects[usize::from(slice)] = digest;
        }
        let tombstones = self.tombstones.into_iter();
        summary.tombstones =
            tombstones.map(|(born, slice, sum)| ((born, slice.into()), sum)).collect();
        summary
    }
}

impl Table {
    pub fn save(&self) -> Option<Vec<u8>> {
        let tally = self.tally.lock();
        // A later release may know those keys, and must then count them.
        if tally.has_unknown_keys || tally.damaged.len() > MAX_DAMAGED_KEYS {
            return None;
        }
        let mut partitions =
            Vec::from_iter(tally.partitions.iter().map(|(&id, it)| SavedPartition::of(id, it)));
        partitions.sort_by_key(|it| it.id);
        let (partitioner, damaged) = (self.partitioner, tally.damaged.clone());
        let marker_bytes = tally.marker_bytes.clone();
        let saved = SavedDigests { partitioner, partitions, damaged, marker_bytes };
        postcard::to_extend(&saved, FORMAT.to_vec()).ok()
    }

    /// Fills an empty table, unless what was saved is for other partitions.
    pub(super) fn restore(&self, saved: &[u8]) -> Option<()> {
        let saved: SavedDigests = postcard::from_bytes(saved.strip_prefix(&FORMAT)?).ok()?;
        (saved.partitioner == self.partitioner).then_some(())?;
        tracing::debug!(path = "digests-restored");
        let mut tally = self.tally.lock();
        (tally.damaged, tally.marker_bytes) = (saved.damaged, saved.marker_bytes);
        for partition in saved.partitions {
            tally.entries += partition.entries;
            tally.partitions.insert(partition.id, partition.into_summary());
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cairn_map::{ClusterId, Epoch, Map};
    use cairn_store::{Appearance, Form, Observer, Version};

    use super::super::Watcher;
    use super::*;

    fn watcher(partitions: u32) -> Watcher {
        let partitioner = Map::new(ClusterId(1), (2, 3)).partitioner().split_to(partitions);
        Watcher(Arc::new(Table { partitioner, made_at: Epoch(1), tally: Default::default() }))
    }

    fn filled() -> Watcher {
        let mut watcher = watcher(2);
        for nth in 0..6 {
            let form = [Form::Object, Form::Tombstone, Form::Damaged][usize::from(nth % 3)];
            let version = Version::from_words([nth.into(); 5]);
            let size_bytes = if form == Form::Tombstone { 0 } else { 100 };
            let entry = Appearance { version, form, size_bytes, extension: Default::default() };
            watcher.changed(&[0, 0, 0, 0, 0, 0, 0, 1, 0, 0, b'a' + nth], None, Some(entry));
        }
        watcher
    }

    fn contents(Watcher(table): &Watcher) -> impl PartialEq + use<> {
        let of = |id| {
            (
                [0, 2].map(|it| table.slices(id, Epoch(it))),
                table.entries(id),
                table.usage(id, &[BucketId(1)]),
            )
        };
        ([0, 1].map(PartitionId).map(of), table.all_entries(), table.tally.lock().damaged.clone())
    }

    #[test]
    fn digests_and_damage_are_restored_but_not_after_a_split_or_from_another_format() {
        let (mut saved, mut restored) = (filled().save().unwrap(), watcher(2));
        assert!(restored.restore(&saved) && contents(&restored) == contents(&filled()));
        assert_eq!(restored.0.tally.lock().damaged.len(), 2);
        assert!(!watcher(4).restore(&saved));
        saved[0] += 1;
        assert!(!watcher(2).restore(&saved));
    }

    /// If this fails, raise [`FORMAT`].
    #[test]
    fn samples_of_saved_digests_have_their_recorded_bytes() {
        let saved = filled().save().unwrap();
        cairn_samples::Samples::default().with("digests", &saved[FORMAT.len()..]).check("digests");
    }
}
