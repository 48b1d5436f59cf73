//! Adding up what buckets hold, from the counts that each disk keeps beside its digests.
//!
//! The node that asks gives each partition to one member, so nothing is counted twice, whatever the
//! others believe. A member answers only while it has every acknowledged write, so a partition is
//! either counted in full or reported as uncounted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cairn_map::{BucketId, Disk, DiskId, Map, NodeId, PartitionId, Presence, REPLICAS};
use futures::FutureExt;
use futures::future::join_all;

use super::Host;
use super::anti_entropy::yield_now;
use crate::message::{Answer, Assignment, Question, Refusal, UsageQuery, UsageSums};
use crate::{ClusterUsage, Usage};

/// Other work has its turn after members have been chosen for so many partitions.
const PARTITIONS_PER_TURN: usize = 4096;

impl Host {
    /// What every bucket holds, for any number of callers. `None` if the node is stopping.
    pub async fn usage(self: &Arc<Self>) -> Option<Arc<ClusterUsage>> {
        let host = self.clone();
        let count = move || {
            let (host, map) = (host.clone(), host.node.map());
            let buckets = map.buckets().map(|it| it.id).collect();
            async move { Arc::new(host.count_usage(&map, buckets).await) }.boxed()
        };
        self.usage_counts.run(self.node.broadcast_period(), count).await
    }

    /// How many disputed objects `disk` has, by partition. `None` if it does not serve, or is counting.
    pub fn disputes_on(self: &Arc<Self>, disk: DiskId) -> Option<BTreeMap<PartitionId, u64>> {
        let count = self.node.peek_map().partition_count();
        Some(self.table_if_ready(disk, count)?.disputes())
    }

    /// The buckets of which `disk` has over so many `bytes` in one partition, as far as it has counted.
    pub fn buckets_with_a_partition_over(
        self: &Arc<Self>,
        disk: DiskId,
        bytes: u64,
    ) -> BTreeSet<BucketId> {
        let count = self.node.peek_map().partition_count();
        self.table_if_ready(disk, count).map(|it| it.buckets_over(bytes)).unwrap_or_default()
    }

    /// The pause between two checks of the quotas. By default it is 2 s, and 8 s with 1,000 nodes.
    pub fn quota_period(&self) -> Duration {
        (self.upkeep.report_every * 2).max(self.node.broadcast_period() * 4)
    }

    pub(super) async fn count_usage(&self, map: &Map, mut buckets: Vec<BucketId>) -> ClusterUsage {
        buckets.sort_unstable();
        let (epoch, partition_count) = (map.epoch(), map.partition_count());
        let mut query = UsageQuery { epoch, partition_count, buckets, nodes: Vec::new() };
        let mut sums = zeros(&query);
        if !query.buckets.is_empty() {
            sums.uncounted.extend((0..partition_count).map(PartitionId));
        }
        // One try for each member, and one for a node that failed to pass the question on.
        for _ in 0..=REPLICAS {
            let mut nodes = BTreeMap::<NodeId, Assignment>::new();
            for some in std::mem::take(&mut sums.uncounted).chunks(PARTITIONS_PER_TURN) {
                for &id in some {
                    let members = current_members(map, id);
                    let members = members.filter(|it| !sums.unavailable.contains(&it.id));
                    match members.min_by_key(|it| it.presence != Presence::Up) {
                        Some(it) => nodes.entry(it.node).or_default().entry(it.id).or_default(),
                        None => &mut sums.uncounted,
                    }
                    .push(id);
                }
                yield_now().await;
            }
            query.nodes = nodes.into_iter().collect();
            // So no node gets more than about 64 answers in a cluster of 1,000.
            sums.add(self.ask_in_groups(&query, query.nodes.len().isqrt().max(1)).await);
        }
        let buckets = query.buckets.into_iter().zip(sums.buckets).collect();
        ClusterUsage { buckets, uncounted_partitions: sums.uncounted.len() }
    }

    async fn ask_in_groups(&self, query: &UsageQuery, size: usize) -> UsageSums {
        let asked = Vec::from_iter(query.nodes.chunks(size).map(|it| self.ask_group(query, it)));
        let mut sums = UsageSums::default();
        join_all(asked).await.into_iter().for_each(|it| sums.add(it));
        sums
    }

    async fn ask_group(&self, query: &UsageQuery, group: &[(NodeId, Assignment)]) -> UsageSums {
        let query = UsageQuery { buckets: query.buckets.clone(), nodes: group.into(), ..*query };
        // One that passes it on must have time to give up on the others.
        let limit = self.upkeep.peer_timeout * if group.len() > 1 { 4 } else { 2 };
        let (first, _) = group[0];
        match self.node.ask_within(limit, first, Question::Usage(query)).await {
            Some(Answer::Usage(sums)) => sums,
            _ => UsageSums {
                buckets: Vec::new(),
                uncounted: group.iter().flat_map(|it| it.1.values()).flatten().copied().collect(),
                unavailable: self.node.map().disks_of(first).map(|it| it.id).collect(),
            },
        }
    }

    pub(super) async fn answer_usage(
        self: &Arc<Self>,
        query: UsageQuery,
    ) -> Result<UsageSums, Refusal> {
        let [(_, disks)] = &query.nodes[..] else { return Ok(self.ask_in_groups(&query, 1).await) };
        self.node.catch_up(query.epoch).await.then_some(()).ok_or(Refusal::Unreachable)?;
        let mut sums = zeros(&query);
        for (&disk, partitions) in disks {
            for &id in partitions {
                let Some(table) = self.table_if_ready(disk, query.partition_count) else {
                    sums.unavailable.insert(disk);
                    sums.uncounted.push(id);
                    continue;
                };
                let found = table.usage(id, &query.buckets);
                // The map is read last, as a disk drops keys only after it has seen that it has left.
                let map = self.node.map();
                if map.partition_count() == query.partition_count
                    && current_members(&map, id).any(|it| it.id == disk)
                {
                    found.into_iter().for_each(|(nth, usage)| sums.buckets[nth] += usage);
                } else {
                    sums.uncounted.push(id);
                }
            }
            yield_now().await;
        }
        Ok(sums)
    }
}

fn zeros(query: &UsageQuery) -> UsageSums {
    UsageSums { buckets: vec![Usage::default(); query.buckets.len()], ..UsageSums::default() }
}

/// The members that have every acknowledged write. A disk that is joining is not among them.
fn current_members(map: &Map, id: PartitionId) -> impl Iterator<Item = &Disk> {
    let seats = map.partition(id).into_iter().flat_map(|it| it.seats.into_iter().zip(it.newcomers));
    let disks = seats.filter(|&(_, is_newcomer)| !is_newcomer).map(|(seat, _)| map.seated(seat));
    disks.filter(move |it| !it.is_lost() && !it.behind.contains(id) && !it.unsynced.contains(id))
}
