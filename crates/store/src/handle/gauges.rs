//! How full and how busy a store is.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{Handle, State};
use crate::store::replaced;
use crate::{Fill, Stats};

impl Handle {
    /// Whether the device behaves like a hard disk.
    pub fn seeks(&self) -> bool {
        self.0.published.seeks.load(Relaxed)
    }

    /// Whether a write now takes so long that readers are shown [`Sight::Past`](crate::Sight::Past)
    /// meanwhile.
    pub fn commits_slowly(&self) -> bool {
        replaced::is_slow(self.seeks(), self.queued_bytes())
    }

    /// Whether the log is on a flash area now, so that no commit waits for a seek.
    pub fn commits_on_flash(&self) -> bool {
        self.0.published.commits_on_flash.load(Relaxed) > 0
    }

    /// How much of the flash area waits to be emptied, which costs nothing to ask. At 100 the log
    /// takes its next extent on the platter. Without an area it is 0.
    pub fn flash_backlog_percent(&self) -> u8 {
        self.0.published.flash_backlog_percent.load(Relaxed) as u8
    }

    /// The size of the flash area, or 0 without one.
    pub fn flash_bytes(&self) -> u64 {
        self.step(|store| store.flash_bytes()).unwrap_or(0)
    }

    /// About how long a get of `bytes` would be queued, if the disk seeks.
    pub fn read_wait(&self, bytes: u64) -> Option<Duration> {
        self.seeks().then(|| self.step(|store| store.read_wait(bytes)).ok())?
    }

    /// How much may be written before garbage collection takes time from clients. A store that has
    /// stopped sets no limit, so that nobody waits to be told so.
    pub fn slack_bytes(&self) -> u64 {
        self.step(|store| store.slack_bytes()).unwrap_or(u64::MAX)
    }

    /// The extents from first to last, in at most `cells` equal stretches.
    pub fn extent_map(&self, cells: usize) -> Vec<Fill> {
        self.step(|store| store.extent_map(cells)).unwrap_or_default()
    }

    /// How things stand, or stood when the store stopped.
    pub fn stats(&self) -> Stats {
        match &*self.0.state.lock() {
            State::Running(store) => store.stats(),
            State::Stopped(_, stats) => **stats,
        }
    }

    /// Only [`Stats::flush_count`], which costs nothing. It covers every answer given so far.
    pub fn flush_count(&self) -> u64 {
        self.0.published.flush_count.load(Relaxed)
    }

    /// A flush count that covers every answer given so far about `key`, as far as it was written
    /// since the store was opened. Unless that was lately, it is well below the present one.
    pub fn flush_count_of(&self, key: &[u8]) -> u64 {
        self.0.last_writes.batch_of(key).min(self.flush_count())
    }

    /// Only [`Stats::capacity_bytes`], which costs nothing.
    pub fn capacity_bytes(&self) -> u64 {
        self.0.published.capacity_bytes.load(Relaxed)
    }

    /// How much of that is not used, which costs nothing either.
    pub fn free_bytes(&self) -> u64 {
        self.capacity_bytes().saturating_sub(self.0.published.used_bytes.load(Relaxed))
    }

    /// The longest body that the size of its extents allows, however much room it has.
    pub fn longest_body_bytes(&self) -> u64 {
        self.0.published.longest_body_bytes.load(Relaxed)
    }

    /// Only [`Stats::queued_bytes`], which costs nothing.
    pub fn queued_bytes(&self) -> u64 {
        self.0.published.queued_bytes.load(Relaxed)
    }
}
