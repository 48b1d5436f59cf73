//! The count of the values that a disk [keeps](crate::key::is_kept) of removed buckets.

use std::collections::BTreeMap;

use cairn_map::{BucketId, PartitionId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::Usage;

/// What one disk keeps.
#[derive(Default)]
pub struct Kept {
    /// As its last sweep found them.
    pub buckets: Mutex<Vec<KeptBucket>>,
    /// Told when an entry of a removed bucket comes from another disk.
    pub changed: Notify,
}

/// A removed bucket of which values are left, with all that it takes to revive it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptBucket {
    /// Which one. Its name may be another bucket's by now.
    pub id: BucketId,
    /// Its name and when it was created, which a disk that joined after the removal does not know.
    pub creation: Option<(String, u64)>,
    /// As its keys say.
    pub grouping_depth: u8,
    /// Whether any value is one of an object's versions.
    pub has_versions: bool,
    /// A delete marker counts as an object here.
    pub partitions: BTreeMap<PartitionId, Usage>,
}

impl KeptBucket {
    /// What several disks keep between them, by the word of the one that has most in each partition.
    pub fn merge(of_disks: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut merged = BTreeMap::<BucketId, Self>::new();
        for more in of_disks {
            let all = merged.entry(more.id).or_insert_with(|| more.clone());
            all.creation = all.creation.take().or(more.creation);
            all.has_versions |= more.has_versions;
            for (id, usage) in more.partitions {
                let most = all.partitions.entry(id).or_default();
                if (usage.objects, usage.bytes) > (most.objects, most.bytes) {
                    *most = usage;
                }
            }
        }
        merged.into_values().collect()
    }

    /// Of one copy.
    pub fn usage(&self) -> Usage {
        let mut sum = Usage::default();
        self.partitions.values().for_each(|&it| sum += it);
        sum
    }

    /// The name that it had, or a stand-in.
    pub fn name(&self) -> &str {
        self.creation.as_ref().map_or("bucket", |(name, _)| name)
    }
}
