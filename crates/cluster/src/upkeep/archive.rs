//! Each node's own durable copy of what it keeps in the registry: the map, and its flush counts.
//!
//! The map is what notices a registry that was restored from a backup, and what a lost one is rebuilt
//! from. It may lag, but a node saves it before destroying anything on the map's word, and
//! before taking keys of a partition that is new to it. So the newest copy in the cluster never
//! counts on data that is gone, nor is ignorant of data that is there.

use std::sync::atomic::Ordering::Relaxed;

use cairn_map::registry::Snapshot;
use cairn_map::{DiskId, Epoch, Map};
use futures::future::BoxFuture;

use super::Host;

/// A map of so many partitions is saved at most once in each reporting period; a larger one, less
/// often in proportion.
const PARTITIONS_PER_PERIOD: u32 = 1024;

/// How far each of a node's disks is known to have flushed.
pub type FlushCounts = Vec<(DiskId, u64)>;

/// Somewhere apart from the disks to keep two small things. The map holds the access keys, so keep
/// it private.
pub trait Archive: Send + Sync + 'static {
    /// The last map saved.
    fn load(&self) -> BoxFuture<'_, Option<Snapshot>>;

    /// Replaces it, atomically and durably.
    fn save(&self, snapshot: Snapshot) -> BoxFuture<'_, Result<(), String>>;

    /// The last counts saved.
    fn load_flush_counts(&self) -> BoxFuture<'_, FlushCounts>;

    /// Replaces them, atomically and durably.
    fn save_flush_counts(&self, counts: FlushCounts) -> BoxFuture<'_, Result<(), String>>;
}

impl Host {
    /// Done when the archived map is of `epoch` or later.
    pub(crate) async fn archive_through(&self, epoch: Epoch) -> Result<(), String> {
        let mut archived = self.archived.lock().await;
        if *archived < epoch {
            let (position, map) = self.follower().head();
            self.archive.save(Snapshot { position, map: map.encode() }).await?;
            *archived = position.epoch;
            self.note_archived(Some(&map));
        }
        Ok(())
    }

    /// Lets the replicas take the writes that were waiting for `map` to be saved.
    pub(super) fn note_archived(&self, map: Option<&Map>) {
        let placed = map.filter(|map| map.partition_count() > 0);
        self.node.archived.store(placed.map_or(0, |map| map.epoch().0), Relaxed);
    }

    pub(super) async fn archive_flush_counts(&self) -> Result<(), String> {
        let mut saved = self.archived_flush_counts.lock().await;
        let disks = self.report().disks.into_iter();
        let counts: FlushCounts = disks.map(|it| (it.disk, it.flush_count)).collect();
        if counts != *saved {
            self.archive.save_flush_counts(counts.clone()).await?;
            *saved = counts;
        }
        Ok(())
    }

    /// The counts in the registry catch a whole machine that goes back in time. These catch a disk
    /// that does so while the registry is down, or before it is lost.
    pub(super) async fn keep_flush_counts(&self) {
        loop {
            self.sleep(self.upkeep.report_every).await;
            self.persist(|| self.archive_flush_counts()).await;
        }
    }

    pub(super) async fn keep_archive(&self) {
        let mut epoch = Epoch(0);
        loop {
            let map = self.follower().after(epoch).await;
            let periods = map.partition_count().div_ceil(PARTITIONS_PER_PERIOD);
            epoch = map.epoch();
            drop(map);
            self.persist(|| self.archive_through(epoch)).await;
            // The first requests wait for the first placement to be saved, so it skips the queue.
            let placed = self.follower().until(|map| periods == 0 && map.partition_count() > 0);
            self.node.env.runtime.within(self.upkeep.report_every * periods.max(1), placed).await;
        }
    }
}
