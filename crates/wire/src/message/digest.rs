//! The digests that two disks compare in anti-entropy. `upkeep/anti_entropy/digests.rs` keeps them.

use cairn_map::{Epoch, PartitionId};
use cairn_store::Version;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// 2 KiB for each partition. A missed write costs the listing of a 256th of its partition.
pub const SLICES: usize = 256;

/// Equal digests mean equal keys and versions.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(u64);

impl Digest {
    /// That of all the `slices` together.
    pub fn sum(slices: &[Self]) -> Self {
        Self(slices.iter().fold(0, |sum, digest| sum.wrapping_add(digest.0)))
    }

    /// Takes in the entries of `other`.
    pub fn add(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }

    /// To add this takes the entries out again.
    pub fn negated(self) -> Self {
        Self(self.0.wrapping_neg())
    }

    /// That of one entry.
    pub fn of(key_hash: u64, version: Version) -> Self {
        let fields = version.to_words();
        Self(xxh3_64_with_seed(fields.map(u64::to_le_bytes).as_flattened(), key_hash))
    }
}

/// The digest of a whole partition, without its tombstones below `horizon`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Root {
    pub partition: PartitionId,
    pub horizon: Epoch,
    pub digest: Digest,
}

/// Some slices of each of some partitions.
pub type Selection = Vec<(PartitionId, Slices)>;

/// Some of a partition's slices.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slices(pub [u64; SLICES / 64]);

impl Slices {
    /// Every slice.
    pub const ALL: Self = Self([u64::MAX; SLICES / 64]);

    /// Whether it has no slice.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// How many slices it has.
    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Whether it has `slice`.
    pub fn cover(&self, slice: usize) -> bool {
        self.0[slice / 64] & 1 << (slice % 64) != 0
    }

    /// Adds `slice`.
    pub fn insert(&mut self, slice: usize) {
        self.0[slice / 64] |= 1 << (slice % 64);
    }

    /// Takes out the slices of `others`.
    pub fn remove_all(&mut self, others: Self) {
        self.0.iter_mut().zip(others.0).for_each(|(word, other)| *word &= !other);
    }

    /// Keeps only those whose digests differ.
    pub fn narrow(&mut self, ours: &[Digest], theirs: &[Digest]) {
        for slice in (0..SLICES).filter(|&slice| ours.get(slice) == theirs.get(slice)) {
            self.0[slice / 64] &= !(1 << (slice % 64));
        }
    }
}

impl FromIterator<usize> for Slices {
    fn from_iter<I: IntoIterator<Item = usize>>(slices: I) -> Self {
        let mut all = Self::default();
        slices.into_iter().for_each(|slice| all.insert(slice));
        all
    }
}
