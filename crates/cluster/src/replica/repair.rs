//! Replacing damaged objects from a peer.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_disk::Priority;
use cairn_store::Key;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Replica;
use crate::counters::Event;
use crate::jobs::Blocker;
use crate::policy::Backoff;
use crate::{Node, key};

/// A disk with more damage than this is mended over several scrubs, which report the rest again.
const MAX_KEYS: usize = 100_000;

/// The keys that await repair.
#[derive(Default)]
pub(super) struct Damage {
    keys: Mutex<BTreeSet<Key>>,
    reported: Notify,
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

impl Node {
    pub(super) async fn keep_repairing(self: &Arc<Self>, replica: &Arc<Replica>) {
        let (job, damage) = (self.disk_job("repair", replica.disk, "objects"), &replica.damage);
        loop {
            damage.reported.notified().await;
            let mut backoff = Backoff::new(self.config.behind_after, self.config.quorum_timeout);
            while replica.damaged_count() > 0 {
                let keys: Vec<Key> = damage.keys.lock().iter().cloned().collect();
                job.set_left(keys.len());
                for key in keys {
                    if self.repair(replica, &key).await {
                        damage.keys.lock().remove(&key);
                        job.advance(1);
                    } else {
                        job.fail(format_args!("no peer gave an intact copy of {key:?}"));
                    }
                }
                if replica.damaged_count() > 0 {
                    job.wait(Blocker::Peers, self.env.runtime.sleep(backoff.next_delay())).await;
                }
            }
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
