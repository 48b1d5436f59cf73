//! Each node's own durable copy of what it keeps in the registry: the map, and its flush counts.
//!
//! The map is what notices a registry that was restored from a backup, and what a lost one is rebuilt
//! from. It may lag, but a node saves it before destroying anything on the map's word. So the
//! newest copy in the cluster never counts on data that is gone.

use cairn_map::registry::Snapshot;
use cairn_map::{DiskId, Epoch};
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
    pub(super) async fn archive_through(&self, epoch: Epoch) -> Result<(), String> {
        let mut archived = self.archived.lock().await;
        if *archived < epoch {
            let snapshot = self.follower().snapshot();
            let saved = snapshot.position.epoch;
            self.archive.save(snapshot).await?;
            *archived = saved;
        }
        Ok(())
    }

    /// The counts in the registry catch a whole machine that goes back in time. These catch a disk
    /// that does so while the registry is down, or before it is lost.
    pub(super) async fn keep_flush_counts(&self) {
        let mut saved = FlushCounts::new();
        loop {
            self.sleep(self.upkeep.report_every).await;
            let disks = self.report().disks.into_iter();
            let counts: FlushCounts = disks.map(|it| (it.disk, it.flush_count)).collect();
            if counts != saved {
                self.persist(|| self.archive.save_flush_counts(counts.clone())).await;
                saved = counts;
            }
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
            // A registry rebuilt without the first placement would look for every key in the wrong
            // place, so that does not wait its turn.
            let placed = self.follower().until(|map| periods == 0 && map.partition_count() > 0);
            self.node.env.runtime.within(self.upkeep.report_every * periods.max(1), placed).await;
        }
    }
}
