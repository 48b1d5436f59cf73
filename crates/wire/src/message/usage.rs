//! Asking what buckets hold.

use std::collections::{BTreeMap, BTreeSet};

use cairn_map::{BucketId, DiskId, Epoch, NodeId, PartitionId};
use serde::{Deserialize, Serialize};

use crate::Usage;

/// The answer has up to 20 bytes for each.
const FEW_BUCKETS: usize = 1024;
/// The question has up to 4 bytes for each.
const FEW_PARTITIONS: usize = 8192;

/// The partitions that each of a node's disks is to count.
pub type Assignment = BTreeMap<DiskId, Vec<PartitionId>>;

/// Asks how much some buckets hold in some partitions.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct UsageQuery {
    /// Of the map by which the disks were chosen.
    pub epoch: Epoch,
    pub partition_count: u32,
    /// Sorted.
    pub buckets: Vec<BucketId>,
    /// The first is the node that is asked. It asks the others, and adds up their answers.
    pub nodes: Vec<(NodeId, Assignment)>,
}

impl UsageQuery {
    /// Whether it is too long to travel with small calls.
    pub fn is_bulky(&self) -> bool {
        let partitions = self.nodes.iter().flat_map(|(_, disks)| disks.values()).map(Vec::len);
        self.buckets.len() > FEW_BUCKETS || partitions.sum::<usize>() > FEW_PARTITIONS
    }
}

/// The answer to a [`UsageQuery`].
#[derive(Debug, Default, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct UsageSums {
    /// In the order of the query's buckets. Empty if nothing was counted.
    pub buckets: Vec<Usage>,
    pub uncounted: Vec<PartitionId>,
    /// The disks that can count none of their partitions now.
    pub unavailable: BTreeSet<DiskId>,
}

impl UsageSums {
    /// Adds the sums of further partitions.
    pub fn add(&mut self, more: Self) {
        self.buckets.resize(self.buckets.len().max(more.buckets.len()), Usage::default());
        self.buckets.iter_mut().zip(more.buckets).for_each(|(sum, more)| *sum += more);
        self.uncounted.extend(more.uncounted);
        self.unavailable.extend(more.unavailable);
    }
}
