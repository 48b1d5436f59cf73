//! The damaged objects that await repair.

use std::collections::BTreeSet;

use cairn_map::Epoch;
use cairn_store::Key;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Replica;

/// A disk with more damage than this is mended over several scrubs, which report the rest again.
const MAX_KEYS: usize = 100_000;

/// The keys that await repair.
#[derive(Default)]
pub(crate) struct Damage {
    pub keys: Mutex<BTreeSet<Key>>,
    pub reported: Notify,
    /// No bytes of a partial write have been discarded after this epoch. `None` until it is needed.
    pub discarded_in: Mutex<Option<Epoch>>,
}

impl Replica {
    /// How many objects are known to be damaged, and not yet repaired.
    pub fn damaged_count(&self) -> usize {
        self.damage.keys.lock().len()
    }

    /// Has `key` repaired, however long it takes for a peer to supply it.
    pub fn report_damage(&self, key: Key) {
        let mut keys = self.damage.keys.lock();
        if keys.len() < MAX_KEYS {
            keys.insert(key);
        }
        self.damage.reported.notify_one();
    }
}
