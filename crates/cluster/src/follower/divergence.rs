//! What a node does about a registry that lacks changes which it has seen.

use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use cairn_map::Map;
use cairn_map::registry::{Error, Position};
use serde::{Deserialize, Serialize};

use super::Follower;

/// How a node's map compares with the registry's, from worst to best for rebuilding it from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// It follows the registry.
    Level,
    /// It has followed the registry to where another node disowned it.
    Stalled,
    /// It has seen changes that the registry lacks.
    Ahead,
}

impl Follower {
    /// Reads the registry. `None` if it does not answer.
    pub async fn standing(&self) -> Option<Standing> {
        let own = self.log.lock().head;
        let answer = self.env.registry.read(Some(own)).await;
        let ahead = match answer {
            Err(Error::Empty) => true,
            Err(Error::Diverged(head)) if !is_successor(head, own) => {
                self.disown(own, head).await;
                true
            }
            _ => false,
        };
        match self.digest(own, answer).await {
            Ok(()) => Some(Standing::Level),
            Err(Error::Unavailable(_)) => None,
            Err(_) if ahead => Some(Standing::Ahead),
            Err(_) => Some(Standing::Stalled),
        }
    }

    /// Ends a restored log with an empty delta, which no node can apply.
    ///
    /// A node that was away since the backup sees nothing wrong with the log, and would go on from
    /// it, giving other meanings to epochs that the rest have used. This stops it.
    async fn disown(&self, own: Position, head: Position) {
        if self.has_disowned.load(SeqCst) {
            return;
        }
        let ours = if head.lineage == own.lineage { Some(true) } else { self.is_ours().await };
        let done = match ours {
            Some(true) => self.env.registry.append(head, Bytes::new()).await.is_ok(),
            Some(false) => true,
            None => false,
        };
        tracing::debug!(path = "registry-disowned", ?ours, done);
        self.has_disowned.store(done, SeqCst);
    }

    /// A log of another lineage is either from before a rebuild, or some other cluster's.
    async fn is_ours(&self) -> Option<bool> {
        let snapshot = self.env.registry.read(None).await.ok()?.snapshot?;
        Some(Map::decode(&snapshot.map).is_ok_and(|map| map.cluster() == self.map().cluster()))
    }
}

/// Whether the log at `head` may have been rebuilt from the nodes since `own`. Such a one starts
/// anew, beyond all their epochs.
pub(super) fn is_successor(head: Position, own: Position) -> bool {
    head.lineage != own.lineage && head.epoch > own.epoch
}
