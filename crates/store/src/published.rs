//! What every request asks about a store, as of its last step, so that asking takes no lock.
//!
//! It is written under the store's lock and before the step's answers are sent. Those order it for
//! whoever gets an answer, so the accesses themselves can be relaxed.

#[cfg(not(test))]
use std::sync::atomic::AtomicU64;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[cfg(test)]
use cairn_interleave::AtomicU64;

use crate::store::Store;

#[derive(Default)]
pub struct Published {
    pub seeks: AtomicBool,
    pub flush_count: AtomicU64,
    pub queued_bytes: AtomicU64,
    pub capacity_bytes: AtomicU64,
    pub used_bytes: AtomicU64,
    pub longest_body_bytes: AtomicU64,
    pub commits_on_flash: AtomicU64,
    pub flash_backlog_percent: AtomicU64,
}

impl Published {
    pub fn update(&self, store: &Store) {
        if self.seeks.load(Relaxed) != store.seeks() {
            self.seeks.store(store.seeks(), Relaxed);
        }
        let counts = [
            (&self.flush_count, store.flush_count()),
            (&self.queued_bytes, store.queued_bytes()),
            (&self.capacity_bytes, store.capacity_bytes()),
            (&self.used_bytes, store.used_bytes()),
            (&self.longest_body_bytes, store.longest_body_bytes()),
            (&self.commits_on_flash, store.commits_on_flash().into()),
            (&self.flash_backlog_percent, store.flash_backlog_percent().into()),
        ];
        // Even writing what is there already would take the line from every other core's cache.
        for (copy, count) in counts.into_iter().filter(|(copy, count)| copy.load(Relaxed) != *count)
        {
            copy.store(count, Relaxed);
        }
    }
}
