//! Replacing damaged objects from a peer.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_disk::Priority;
use cairn_map::DiskId;
use cairn_store::Key;
use parking_lot::Mutex;

use super::Replica;
use crate::counters::Event;
use crate::policy::Backoff;
use crate::{Node, key};

/// A disk with more damage than this is mended over several scrubs, which report the rest again.
const MAX_KEYS: usize = 100_000;

/// The keys that await repair. A task runs for as long as there are any.
#[derive(Default)]
pub(super) struct Damage(Mutex<BTreeSet<Key>>);

impl Replica {
    /// How many objects are known to be damaged, and not yet repaired.
    pub fn damaged_count(&self) -> usize {
        self.damage.0.lock().len()
    }
}

impl Node {
    /// Has `key` on `disk` repaired, however long it takes for a peer to supply it.
    pub fn report_damage(self: &Arc<Self>, disk: DiskId, key: Key) {
        let Some(replica) = self.replica(disk) else { return };
        let mut keys = replica.damage.0.lock();
        let idle = keys.is_empty();
        if keys.len() < MAX_KEYS {
            keys.insert(key);
        }
        drop(keys);
        if idle {
            self.spawn(self.clone().repair_all(replica));
        }
    }

    async fn repair_all(self: Arc<Self>, replica: Arc<Replica>) {
        let mut backoff = Backoff::new(self.config.behind_after, self.config.quorum_timeout);
        while self.serves(&replica) {
            let keys: Vec<Key> = replica.damage.0.lock().iter().cloned().collect();
            for key in keys {
                if self.repair(&replica, &key).await {
                    let mut left = replica.damage.0.lock();
                    left.remove(&key);
                    if left.is_empty() {
                        return;
                    }
                }
            }
            self.env.runtime.sleep(backoff.next_delay()).await;
        }
    }

    /// Whether nothing remains to be done about `key`.
    async fn repair(self: &Arc<Self>, replica: &Arc<Replica>, key: &Key) -> bool {
        let member = self.route(key).is_ok_and(|route| route.seat_of(replica.disk).is_some());
        let wanted =
            member && key::bucket_of(key).is_some_and(|id| self.peek_map().bucket(id).is_some());
        match replica.store.stat(key.clone()).await {
            Ok(Some(stat)) if wanted && stat.is_damaged() => {
                let fetched = self.fetch(replica, key, stat.version, Priority::Background).await;
                fetched.inspect(|()| self.counters.note(Event::Repair)).is_ok()
                    || Box::pin(self.void_stray(replica, key)).await.is_ok()
            }
            stat => stat.is_ok(),
        }
    }
}
