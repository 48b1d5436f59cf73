//! A count on the disk that the map keeps a copy of.
//!
//! It is raised, durably, before each thing that the disk tells the map about its contents: that
//! it opened, finished a round, or forgot a partition. So a disk that was rolled back past any of
//! them shows a lower count than the map's. Such a disk does not raise it until that is on
//! record, however often it is restarted, which is not true of the store's own counts.
//!
//! It is the version of a tombstone, as those can be written to a full disk.

use cairn_map::Epoch;
use cairn_store::{Error, Handle, Key, Version};
use parking_lot::Mutex;

pub(super) struct Stamp {
    count: Mutex<u64>,
    /// The epoch of the node's map when it was last raised before this opening.
    pub seen: Epoch,
}

impl Stamp {
    pub async fn read(store: &Handle) -> Result<Self, Error> {
        let version = store.stat(key()).await?.map(|stat| stat.version).unwrap_or_default();
        Ok(Self { count: Mutex::new(version.counter), seen: Epoch(version.epoch) })
    }

    pub fn count(&self) -> u64 {
        *self.count.lock()
    }

    /// Goes on from the map's `count`, after a roll-back.
    pub fn skip_to(&self, count: u64) {
        let mut own = self.count.lock();
        *own = count.max(*own);
    }

    /// Flushes all that the store has accepted, and then a higher count, which it gives.
    pub async fn raise(&self, store: &Handle, now: impl FnOnce() -> Epoch) -> Result<u64, Error> {
        store.flush().await?;
        // Both under the lock: versions sort by epoch first, and the higher count must win.
        let version = {
            let mut count = self.count.lock();
            *count += 1;
            Version { epoch: now().0, counter: *count, ..Version::default() }
        };
        store.delete(key(), version).await.map(|_| version.counter)
    }
}

fn key() -> Key {
    crate::key::local(b"stamp")
}
