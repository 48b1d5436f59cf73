//! Finding out whether this node could serve a request now, by making some.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::Presence;
use cairn_store::Key;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::alone;
use super::attempts::Attempts;
use super::quorum_read::{Goal, QuorumRead};
use crate::message::Refusal;
use crate::{Registers, key};

/// How many keys stand for all. They are the same each time, so that chance cannot flip the result.
const SAMPLE_KEYS: usize = 15;

impl Registers {
    /// Whether a quorum answers within `limit` for most keys.
    ///
    /// It does not ask for all. A few partitions that are down are down for every node, and
    /// sending no requests to any node would not help. For the same reason, one member will do where
    /// the map says that no node can have a quorum.
    pub async fn reaches_most_keys(self: &Arc<Self>, limit: Duration) -> bool {
        let probe = |number| self.reaches(key::probe(number), limit);
        let probes: FuturesUnordered<_> = (0..SAMPLE_KEYS).map(probe).collect();
        let most = SAMPLE_KEYS / 2 + 1;
        probes.filter(|&reached| async move { reached }).take(most).count().await == most
    }

    async fn reaches(self: &Arc<Self>, key: Key, limit: Duration) -> bool {
        let mut attempts = Attempts::new(self, limit);
        while let Ok(route) = self.node.route(&key) {
            let is_down = !route.is_read_quorum(|seat| route.disks[seat].presence == Presence::Up);
            let mut read =
                QuorumRead::new(self, route, &key, Goal::Stat, attempts.retries.deadline);
            match if is_down { alone::allowed(read.run()).await } else { read.run().await } {
                // Turning clients away from a busy node would only overload the next.
                Ok(_) | Err(Refusal::Busy) => return true,
                Err(refusal) if attempts.retries.recover(refusal).await.is_err() => break,
                Err(_) => {}
            }
        }
        false
    }
}
