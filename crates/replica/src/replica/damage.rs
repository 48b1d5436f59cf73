//! The damaged objects that await repair.

use std::collections::{BTreeMap, BTreeSet};

use cairn_store::{Key, Stat, Version};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Replica;

/// A disk with more damage than this is mended over several scrubs, which report the rest again.
pub(super) const MAX_KEYS: usize = 100_000;

/// The keys that await repair.
#[derive(Default)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Damage {
    pub keys: Mutex<BTreeSet<Key>>,
    pub reported: Notify,
    /// The partial writes that are to be made void. Their bytes are given to nobody.
    pub withheld: Mutex<BTreeMap<Key, Version>>,
}

impl Damage {
    /// Whether this damaged value is being withheld.
    pub fn withholds(&self, key: &Key, stat: &Stat) -> bool {
        stat.is_damaged() && self.withheld.lock().get(key) == Some(&stat.version)
    }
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
