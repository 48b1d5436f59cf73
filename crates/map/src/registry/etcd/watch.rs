//! Following the log through one long-lived watch, so that a change costs etcd one message a node.
//!
//! The watch is only a short cut. What it brings is used if the digests chain on from the caller's
//! position; on anything else, a plain read decides and the watch is made again.

use tokio::sync::watch;

use super::Etcd;
use super::client::Replies;
use super::messages::{CreateWatch, Watch, WatchReply};
use crate::registry::{Entry, Error, Position, Tail, WATCH_TIMEOUT};

pub(super) struct Subscription {
    /// Everything after this is still to come.
    position: Position,
    replies: Replies<WatchReply>,
    failovers: watch::Receiver<usize>,
}

impl Etcd {
    pub(super) async fn watch_log(&self, after: Position) -> Result<Tail, Error> {
        let kept = self.subscription.lock().take().filter(|kept| {
            // The caller may have got ahead by reading or appending.
            kept.position.lineage == after.lineage && kept.position.epoch <= after.epoch
        });
        let mut subscription = match kept {
            Some(kept) => kept,
            None => {
                let bounds = self.bounds().await?;
                let tail = self.tail(Some(after), &bounds).await?;
                let subscription =
                    self.subscribe(tail.end().unwrap_or(after), bounds.revision).await?;
                if tail.end().is_some() {
                    *self.subscription.lock() = Some(subscription);
                    return Ok(tail);
                }
                subscription
            }
        };
        let next = self.next_entries(&mut subscription, after);
        match tokio::time::timeout(WATCH_TIMEOUT, next).await {
            Ok(Some(entries)) => {
                *self.subscription.lock() = Some(subscription);
                Ok(Tail { snapshot: None, entries })
            }
            // Silence proves nothing: the member may be hung, or restored from a backup.
            Ok(None) | Err(_) => self.tail(Some(after), &self.bounds().await?).await,
        }
    }

    async fn subscribe(&self, position: Position, revision: i64) -> Result<Subscription, Error> {
        let keys = self.layout.watched();
        let create = CreateWatch {
            key: keys.start,
            end: keys.end,
            start_revision: revision + 1,
            filters: vec![CreateWatch::NO_DELETES],
        };
        let replies = self.client.subscribe("/etcdserverpb.Watch/Watch", Watch { create }).await?;
        Ok(Subscription { position, replies, failovers: self.client.members.failovers() })
    }

    /// Waits for entries beyond `after`; `None` if the subscription cannot be trusted any longer.
    async fn next_entries(
        &self,
        subscription: &mut Subscription,
        after: Position,
    ) -> Option<Vec<Entry>> {
        let mut entries = Vec::new();
        while entries.is_empty() {
            let reply = tokio::select! {
                reply = subscription.replies.stream.message() => reply.ok()??,
                _ = subscription.failovers.changed() => return None,
            };
            if reply.canceled {
                return None;
            }
            for pair in reply.events.into_iter().map(|event| event.pair) {
                if pair.key == self.layout.snapshot() {
                    return None; // Trimmed, or founded anew.
                }
                if !self.layout.deltas().contains(&pair.key) {
                    continue;
                }
                let entry = self.entry(&pair, pair.mod_revision).await.ok()?;
                let previous = std::mem::replace(&mut subscription.position, entry.position);
                if previous.after(&entry.delta) != entry.position
                    || (previous.epoch == after.epoch && previous != after)
                {
                    return None;
                }
                if entry.position.epoch > after.epoch {
                    entries.push(entry);
                }
            }
        }
        Some(entries)
    }
}
