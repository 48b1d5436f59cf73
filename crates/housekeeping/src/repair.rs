//! Replacing damaged objects from a peer.

use cairn_disk::Priority;
use cairn_replica::replica::Voiding;
use cairn_store::Key;

use super::Housekeeping;
use crate::counters::Event;
use crate::jobs::Blocker;
use crate::key;
use crate::message::Refusal;
use crate::policy::Backoff;

impl Housekeeping {
    pub(super) async fn keep_repairing(&self) {
        let (job, damage) =
            (self.node.disk_job("repair", self.replica.disk, "objects"), &self.replica.damage);
        loop {
            damage.reported.notified().await;
            let mut backoff =
                Backoff::new(self.node.config.behind_after, self.node.config.quorum_timeout);
            while self.replica.damaged_count() > 0 {
                let keys: Vec<Key> = damage.keys.lock().iter().cloned().collect();
                job.set_left(keys.len());
                let mut blocker = Blocker::Peers;
                for key in keys {
                    match self.repair(&key).await {
                        Ok(()) => {
                            damage.keys.lock().remove(&key);
                            damage.withheld.lock().remove(&key);
                            job.advance(1);
                        }
                        Err(Refusal::Full) => {
                            blocker = Blocker::Room;
                            job.fail(format_args!("no room for a second copy of {key:?}"));
                        }
                        Err(_) => job.fail(format_args!("no peer gave an intact copy of {key:?}")),
                    }
                }
                if self.replica.damaged_count() > 0 {
                    job.wait(blocker, self.node.env.runtime.sleep(backoff.next_delay())).await;
                }
            }
        }
    }

    /// Succeeds if nothing remains to be done about `key`.
    async fn repair(&self, key: &Key) -> Result<(), Refusal> {
        let member =
            self.node.route(key).is_ok_and(|route| route.seat_of(self.replica.disk).is_some());
        let wanted = member
            && key::bucket_of(key).is_some_and(|id| self.node.peek_map().bucket(id).is_some());
        let is_kept = member && key::is_kept(&self.node.peek_map(), key);
        match self.replica.store.stat(key.clone()).await {
            // No client can replace it, so it is tried once for each scrub.
            Ok(Some(stat)) if is_kept && stat.is_damaged() => {
                self.replica.fetch(key, stat.version, Priority::Background).await.ok();
                Ok(())
            }
            Ok(Some(stat)) if wanted && stat.is_damaged() => {
                let fetched = self.replica.fetch(key, stat.version, Priority::Background).await;
                match fetched {
                    Err(_) if Box::pin(self.void_partial_write(key)).await => Ok(()),
                    fetched => fetched.inspect(|()| self.node.counters.note(Event::Repair)),
                }
            }
            stat => Ok(stat.map(drop)?),
        }
    }

    /// Whether `key` held a failed write that rotted, and now has the value before it again.
    async fn void_partial_write(&self, key: &Key) -> bool {
        match self.replica.void_partial_write(key).await {
            Ok(Voiding::Rewrite { above, least }) => {
                let rewritten = self.coordinator.registers.rewrite_above(key, above, least).await;
                rewritten.inspect(|()| self.node.counters.note(Event::Void)).is_ok()
            }
            outcome => outcome.is_ok(),
        }
    }
}
