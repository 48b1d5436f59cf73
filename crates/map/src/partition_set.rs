//! A few hundred partitions, kept compactly.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::PartitionId;

/// A sorted set. There are several for each disk, and all but one are nearly always empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionSet(Vec<PartitionId>);

impl PartitionSet {
    /// Whether `partition` is in it.
    pub fn contains(&self, partition: PartitionId) -> bool {
        self.0.binary_search(&partition).is_ok()
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = PartitionId> + Clone + '_ {
        self.0.iter().copied()
    }

    pub(crate) fn as_slice(&self) -> &[PartitionId] {
        &self.0
    }

    pub(crate) fn reserve(&mut self, more: usize) {
        self.0.reserve_exact(more);
    }

    pub(crate) fn insert(&mut self, partition: PartitionId) {
        if let Err(at) = self.0.binary_search(&partition) {
            self.0.insert(at, partition);
        }
    }

    pub(crate) fn remove(&mut self, partition: PartitionId) {
        if let Ok(at) = self.0.binary_search(&partition) {
            self.0.remove(at);
            // Or every node would keep room for all the marks that any disk ever had.
            if self.0.is_empty() {
                self.0 = Vec::new();
            }
        }
    }

    /// Adds each partition's twin, for a doubling from `count` partitions.
    pub(crate) fn double(&mut self, count: u32) {
        let twins: Vec<_> = self.iter().map(|partition| PartitionId(partition.0 + count)).collect();
        self.0.extend(twins);
    }
}

impl FromIterator<PartitionId> for PartitionSet {
    fn from_iter<I: IntoIterator<Item = PartitionId>>(partitions: I) -> Self {
        Self(Vec::from_iter(partitions.into_iter().collect::<BTreeSet<_>>()))
    }
}
