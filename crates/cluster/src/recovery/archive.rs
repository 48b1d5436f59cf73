//! Each node's own durable copy of what it keeps in the registry: the map, and its flush counts.

use cairn_map::registry::{Position, Snapshot};
use cairn_map::{DiskId, Epoch};
use futures::future::BoxFuture;

use crate::RestoreGuard;
use crate::jobs::Blocker;

/// A map of so many partitions is saved at most once in each reporting period; a larger one, less
/// often in proportion.
const PARTITIONS_PER_PERIOD: u32 = 1024;

/// How far each of a node's disks is known to have flushed.
pub type FlushCounts = Vec<(DiskId, u64)>;

/// Somewhere apart from the disks to keep a few small things. The map holds the access keys, so keep
/// it private.
pub trait Archive: Send + Sync + 'static {
    /// The last map saved.
    fn load(&self) -> BoxFuture<'_, Option<Snapshot>>;

    /// Replaces it, atomically and durably.
    fn save(&self, snapshot: Snapshot) -> BoxFuture<'_, Result<(), String>>;

    /// The last vow saved.
    fn load_vow(&self) -> BoxFuture<'_, Option<Position>>;

    /// Replaces it, atomically and durably. Writes wait for this.
    fn save_vow(&self, vow: Position) -> BoxFuture<'_, Result<(), String>>;

    /// The last counts saved.
    fn load_flush_counts(&self) -> BoxFuture<'_, FlushCounts>;

    /// Replaces them, atomically and durably. Every write waits for this.
    fn save_flush_counts(&self, counts: FlushCounts) -> BoxFuture<'_, Result<(), String>>;

    /// The last record saved of which entries `disk` knows to be committed.
    fn load_settled(&self, disk: DiskId) -> BoxFuture<'_, Option<Vec<u8>>>;

    /// Replaces it atomically. Nothing waits for this.
    fn save_settled(&self, disk: DiskId, record: Vec<u8>) -> BoxFuture<'_, Result<(), String>>;
}

impl RestoreGuard {
    pub(crate) async fn keep_archive(&self) {
        let job = self.node.job("save-map", None, "times");
        let mut epoch = Epoch(0);
        loop {
            let map = self.node.follower.after(epoch).await;
            let periods = map.partition_count().div_ceil(PARTITIONS_PER_PERIOD);
            epoch = map.epoch();
            drop(map);
            self.upkeep
                .persist(&self.node.env, || {
                    job.attempt(Blocker::StateDir, self.archive_through(epoch))
                })
                .await;
            // The first requests wait for the first placement to be saved, so it skips the queue.
            let placed = self.node.follower.until(|map| {
                let placed_at = map.placed_at();
                self.secured() < placed_at && placed_at <= map.ratified()
            });
            self.node.env.runtime.within(self.upkeep.report_every * periods.max(1), placed).await;
        }
    }
}
