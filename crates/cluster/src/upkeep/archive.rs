//! Each node's own durable copy of the map.
//!
//! It is what notices a registry that was restored from a backup, and what a lost one is rebuilt
//! from. It may lag, but a node saves it before destroying anything on the map's word. So the
//! newest copy in the cluster never counts on data that is gone.

use cairn_map::Epoch;
use cairn_map::registry::Snapshot;
use futures::future::BoxFuture;

use super::Host;

/// A map of so many partitions is saved at most once in each reporting period; a larger one, less
/// often in proportion.
const PARTITIONS_PER_PERIOD: u32 = 1024;

/// Somewhere to keep one snapshot. It holds the access keys, so keep it private.
pub trait Archive: Send + Sync + 'static {
    /// The last one saved.
    fn load(&self) -> BoxFuture<'_, Option<Snapshot>>;

    /// Replaces it, atomically and durably.
    fn save(&self, snapshot: Snapshot) -> BoxFuture<'_, Result<(), String>>;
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

    pub(super) async fn keep_archive(&self) {
        let mut epoch = Epoch(0);
        loop {
            let map = self.follower().after(epoch).await;
            let periods = map.partition_count().div_ceil(PARTITIONS_PER_PERIOD).max(1);
            epoch = map.epoch();
            drop(map);
            self.persist(|| self.archive_through(epoch)).await;
            self.sleep(self.upkeep.report_every * periods).await;
        }
    }
}
