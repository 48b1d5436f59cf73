//! From a key to its partition.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;

use crate::{BucketId, LANES, PartitionId};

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
        self.lane(self.hasher(bucket, group).finish(), 0)
    }

    /// The same for the key whose name is `folder` and then `rest`, which chooses its lane.
    pub fn partition_in(
        &self,
        bucket: BucketId,
        folder: &[u8],
        rest: &[u8],
    ) -> Option<PartitionId> {
        let mut hasher = self.hasher(bucket, folder);
        let folder_hash = hasher.finish();
        if bucket.lanes() == 1 {
            return self.lane(folder_hash, 0);
        }
        hasher.write(rest);
        self.lane(folder_hash, (hasher.finish() >> 56) as u8 % LANES)
    }

    /// The partition of each lane of `folder`. They differ, if there are enough.
    pub fn lanes_of(
        self,
        bucket: BucketId,
        folder: &[u8],
    ) -> impl Iterator<Item = PartitionId> + use<> {
        let folder_hash = self.hasher(bucket, folder).finish();
        (0..bucket.lanes()).filter_map(move |lane| self.lane(folder_hash, lane))
    }

    fn hasher(&self, bucket: BucketId, group: &[u8]) -> SipHasher13 {
        let mut hasher = SipHasher13::new_with_keys(self.hash_key.0, self.hash_key.1);
        hasher.write(&bucket.0.to_le_bytes());
        hasher.write(group);
        hasher
    }

    /// An odd stride meets every partition before it meets one again.
    fn lane(&self, hash: u64, lane: u8) -> Option<PartitionId> {
        let (first, stride) = (hash as u32, (hash >> u32::BITS) as u32 | 1);
        let mask = self.count.checked_sub(1)?;
        Some(PartitionId(first.wrapping_add(stride.wrapping_mul(lane.into())) & mask))
    }
}
