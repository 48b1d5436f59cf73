//! In which batch each key was last written, at the latest.
//!
//! Keys share slots, so an answer may be too high but is never too low. Like
//! [`Published`](crate::published::Published), this is written under the store's lock and read without.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use xxhash_rust::xxh3::xxh3_64;

/// Far more than there are writes in the last few batches, which are all that anybody asks about.
const SLOTS: usize = 4096;

pub struct LastWrites(Box<[AtomicU64]>);

impl LastWrites {
    pub fn new() -> Self {
        Self((0..SLOTS).map(|_| AtomicU64::new(0)).collect())
    }

    pub fn record(&self, key: &[u8], batch: u64) {
        self.slot(key).store(batch, Relaxed);
    }

    /// Zero if it has not been written since the store was opened.
    pub fn batch_of(&self, key: &[u8]) -> u64 {
        self.slot(key).load(Relaxed)
    }

    fn slot(&self, key: &[u8]) -> &AtomicU64 {
        &self.0[xxh3_64(key) as usize % SLOTS]
    }
}
