//! From a key to its partition.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;

use crate::{BucketId, PartitionId};

/// The cluster's keyed hash, and how many partitions it spreads keys over.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Partitioner {
    pub(crate) hash_key: (u64, u64),
    pub(crate) count: u32,
}

impl Partitioner {
    /// How many partitions there are.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// What it would be with `count` partitions.
    pub fn split_to(self, count: u32) -> Self {
        Self { count, ..self }
    }

    /// The partition of the keys of `bucket` that are grouped under `group`; `None` before the
    /// first placement. When the count doubles from n, partition p becomes p and p + n.
    pub fn partition_of(&self, bucket: BucketId, group: &[u8]) -> Option<PartitionId> {
        let mask = self.count.checked_sub(1)?;
        let mut hasher = SipHasher13::new_with_keys(self.hash_key.0, self.hash_key.1);
        hasher.write(&bucket.0.to_le_bytes());
        hasher.write(group);
        Some(PartitionId(hasher.finish() as u32 & mask))
    }
}
