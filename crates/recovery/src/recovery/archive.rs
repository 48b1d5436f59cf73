//! Each node's own durable copy of what it keeps in the registry: the map, and its flush counts.
//! Its count of the time is kept with them.

use std::time::Duration;

use cairn_map::registry::{Entry, Position, Snapshot};
use cairn_map::{DiskId, Epoch, Level};
use futures::future::BoxFuture;

use crate::jobs::Blocker;
use crate::{Node, RestoreGuard, TimeCount};

/// A map of so many partitions is saved at most once in each reporting period; a larger one, less
/// often in proportion.
const PARTITIONS_PER_PERIOD: u32 = 1024;

/// The clocks are read, and the count of the time is saved, so often in a day: once a minute.
const TIME_COUNTS_PER_DAY: u32 = 24 * 60;
const LEAST_TIME_COUNT_PERIOD: Duration = Duration::from_secs(1);

/// How far each of a node's disks is known to have flushed.
pub type FlushCounts = Vec<(DiskId, u64)>;

/// Somewhere apart from the disks to keep a few small things. The map holds the access keys, so keep
/// it private.
pub trait Archive: Send + Sync + 'static {
    /// The last map saved.
    fn load(&self) -> BoxFuture<'_, Option<Snapshot>>;

    /// Replaces it, atomically and durably.
    fn save(&self, snapshot: Snapshot) -> BoxFuture<'_, Result<(), String>>;

    /// Does the same by adding the `deltas` that lead on from the saved map. `None` if a whole map is
    /// to be saved instead.
    fn extend(&self, _deltas: Vec<Entry>) -> Option<BoxFuture<'_, Result<(), String>>> {
        None
    }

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

    /// What the node's clock showed when an earlier process last saved anything, if that is known.
    fn last_written_ms(&self) -> Option<u64> {
        None
    }

    /// The last count of the time saved.
    fn load_time(&self) -> BoxFuture<'_, Option<TimeCount>>;

    /// Replaces it atomically. Nothing waits for this: an older count only makes expiry late.
    fn save_time(&self, count: TimeCount) -> BoxFuture<'_, Result<(), String>>;
}

/// Call it before anything else is saved, as that hides when an earlier release last ran.
pub async fn load_time_count(node: &Node, archive: &dyn Archive) {
    if let Some(saved) = archive.load_time().await {
        node.resume_time_count(saved);
    } else if node.peek_map().active_level() < Level::THIRD
        && let Some(last_ran_ms) = archive.last_written_ms()
    {
        // That release kept no count, and has already acted on what its clocks showed then.
        node.resume_time_count(TimeCount::at(last_ran_ms));
        save_time_count(node, archive).await;
    }
}

async fn save_time_count(node: &Node, archive: &dyn Archive) {
    if let Err(error) = archive.save_time(node.time_count()).await {
        tracing::warn!("cannot save the time in `state_dir`: {error}");
    }
}

impl RestoreGuard {
    /// A leap of the clocks shows only against a count from before it.
    pub async fn keep_counting_time(&self) {
        let (node, mut had_problem) = (&self.node, false);
        let period = node.config.lifecycle_day.0 / TIME_COUNTS_PER_DAY;
        loop {
            let is_read = Box::pin(node.check_time()).await.is_ok();
            save_time_count(node, &*self.archive).await;
            let problem = node.time_problem();
            if let Some(problem) = problem.as_ref().filter(|_| !had_problem) {
                tracing::warn!(path = "time-in-doubt", "{problem}");
            }
            had_problem = problem.is_some();
            let pause =
                if is_read && node.time_count().is_current { period } else { Duration::ZERO };
            let moved = node.until_time_count_moves();
            node.env.runtime.within(pause.max(LEAST_TIME_COUNT_PERIOD), moved).await;
        }
    }

    /// Saves newer maps in the archive, for as long as the node runs.
    pub async fn keep_archive(&self) {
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
