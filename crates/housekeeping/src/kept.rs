//! The values that are [kept](key::is_kept) of removed buckets: counting them, and giving them three copies.
//!
//! Such a value may have been deleted, or be a put that failed. Or it is the last copy of an acknowledged
//! one, which a restore hid from the removal. No disk can tell, so an operator decides.

use std::collections::{BTreeMap, BTreeSet};

use cairn_map::{BucketId, Map};
use cairn_replica::replica::KeptBucket;
use cairn_store::Stat;
use futures::future::join_all;

use super::Housekeeping;
use crate::Usage;
use crate::key::{self, Parsed};
use crate::message::{Question, Refusal};

/// What a sweep has come across so far.
#[derive(Default)]
pub(super) struct Count(BTreeMap<BucketId, KeptBucket>);

impl Count {
    pub fn add(&mut self, map: &Map, key: &[u8], stat: Stat) {
        let Some((parsed, partition)) = Parsed::of(key).zip(key::partition(map, key)) else {
            return;
        };
        if stat.object.is_some() {
            let bucket = self.0.entry(parsed.bucket).or_insert_with(|| KeptBucket {
                id: parsed.bucket,
                creation: None,
                grouping_depth: parsed.depth,
                has_versions: false,
                partitions: BTreeMap::new(),
            });
            bucket.has_versions |= key::is_version(key);
            *bucket.partitions.entry(partition).or_default() +=
                Usage { objects: 1, bytes: stat.size_bytes() };
        }
    }
}

impl Housekeeping {
    /// Shows `count` to operators, and asks the other members to copy what they lack of it. No mark in
    /// the map tells them to.
    pub(super) async fn publish(&self, count: Count) -> Result<(), Refusal> {
        let mut buckets = Vec::from_iter(count.0.into_values());
        for bucket in &mut buckets {
            bucket.creation = self.replica.catalog.creation_of(bucket.id).await?;
        }
        let (map, from) = (self.node.map(), self.replica.disk);
        let partitions = buckets.iter().flat_map(|it| it.partitions.keys());
        let seats = partitions.filter_map(|&id| map.partition(id)).map(|it| it.seats);
        let mut peers = BTreeSet::from_iter(seats.filter(|it| it.contains(&from)).flatten());
        peers.retain(|&it| it != from && !map.seated(it).is_gone());
        *self.replica.kept.buckets.lock() = buckets;
        let tell = |disk| {
            tracing::debug!(path = "kept-offered");
            let (limit, node) = (self.node.config.quorum_timeout, map.seated(disk).node);
            self.node.ask_within(limit, node, Question::Gather { disk, from })
        };
        join_all(peers.into_iter().map(tell)).await;
        Ok(())
    }
}
