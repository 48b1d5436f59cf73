//! Giving three copies to writes that were never acknowledged.
//!
//! Such a write may have reached only one or two members, and no mark in the map says so. Left until
//! it is old, it would cost every later round between those members a pass over a whole index.

use std::collections::{BTreeMap, BTreeSet};

use cairn_map::{DiskId, Map, PartitionId, Presence};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::pull::{Pull, PullGroup};
use crate::jobs::Job;
use crate::message::Question;
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

/// The peers that have said they have such writes.
#[derive(Default)]
pub struct PartialWrites {
    holders: Mutex<BTreeSet<DiskId>>,
    told: Notify,
}

impl PartialWrites {
    pub fn expect_at(&self, holder: DiskId) {
        self.holders.lock().insert(holder);
        self.told.notify_one();
    }
}

impl Host {
    /// Tells `peers` that `disk` has some. One that does not hear finds them after its next scrub.
    pub(super) async fn offer_partial_writes(
        &self,
        disk: &ServingDisk,
        map: &Map,
        peers: BTreeSet<DiskId>,
    ) {
        let tell = |peer| {
            self.ask_briefly(
                map.seated(peer).node,
                Question::Gather { disk: peer, from: disk.id() },
            )
        };
        join_all(peers.into_iter().map(tell)).await;
    }

    pub(in crate::upkeep) async fn keep_gathering(&self, disk: &ServingDisk) {
        let job = self.node.disk_job("anti-entropy", disk.id(), "peers");
        loop {
            disk.partial_writes.told.notified().await;
            let holders = std::mem::take(&mut *disk.partial_writes.holders.lock());
            job.set_left(holders.len());
            self.gather_partial_writes(&job, disk, |peer| holders.contains(&peer)).await;
            job.advance(holders.len());
        }
    }

    /// Copies whatever the `wanted` peers have that is newer. This proves nothing to the map, so it
    /// needs no epoch of its own, and what it misses is left for the next time.
    pub(in crate::upkeep) async fn gather_partial_writes(
        &self,
        job: &Job,
        disk: &ServingDisk,
        wanted: impl Fn(DiskId) -> bool,
    ) -> Option<()> {
        let map = &self.node.map();
        let joined = map.partitions_of(map.disk(disk.id())?);
        let partitions = joined.filter(|(_, it)| !it.is_joined_by(disk.id())).map(|(id, _)| id);
        let wanted = |peer| wanted(peer) && !map.seated(peer).is_gone();
        self.gather(job, disk, map, partitions.collect(), wanted).await.map(drop)
    }

    /// Copies all that the members which are up have of `partitions`, or fails.
    pub(in crate::upkeep) async fn merge(
        &self,
        disk: &ServingDisk,
        partitions: Vec<PartitionId>,
    ) -> Option<()> {
        let job = self.node.disk_job("anti-entropy", disk.id(), "peers");
        let (map, wanted) =
            (self.follower().refresh().await.ok()?, BTreeSet::from_iter(partitions));
        let is_up = |peer| map.seated(peer).presence == Presence::Up;
        (self.gather(&job, disk, &map, wanted.clone(), is_up).await? == wanted).then_some(())
    }

    /// Gives those of `partitions` in which nothing was missed.
    pub(super) async fn gather(
        &self,
        job: &Job,
        disk: &ServingDisk,
        map: &Map,
        mut partitions: BTreeSet<PartitionId>,
        wanted: impl Fn(DiskId) -> bool,
    ) -> Option<BTreeSet<PartitionId>> {
        let table = self.table_of(disk, map.partition_count()).await.ok()?;
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        let hides = |id, seat| !map.shows(id, seat) && (seat == disk.id() || wanted(seat));
        partitions
            .retain(|&id| map.partition(id).is_some_and(|it| !it.disks().any(|it| hides(id, it))));
        for &id in &partitions {
            for peer in map.partition(id)?.seats {
                if peer != disk.id() && wanted(peer) {
                    by_source.entry(peer).or_default().push(id);
                }
            }
        }
        for (source, shared) in by_source {
            let pull = Pull {
                host: self,
                job,
                disk,
                map,
                table: &table,
                group: &PullGroup::of(1),
                source,
            };
            let missed = pull.run(&shared).await.map_or(shared, |it| it.into_keys().collect());
            missed.iter().for_each(|id| _ = partitions.remove(id));
        }
        Some(partitions)
    }
}
