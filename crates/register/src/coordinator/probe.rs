//! Finding out whether this node could serve a request now, by making some.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Member, Presence, REPLICAS};
use cairn_store::Key;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;

use super::alone;
use super::attempts::Attempts;
use super::quorum_read::{Goal, QuorumRead};
use crate::message::{Op, Refusal, Reply, Request};
use crate::route::Seat;
use crate::{Registers, key};

/// How many keys stand for all. They are the same each time, so that chance cannot flip the result.
/// Each node has its own, or a few disks would be probed by all.
const SAMPLE_KEYS: usize = 15;

impl Registers {
    /// Whether a quorum answers within `limit` for most keys.
    ///
    /// It does not ask for all. A few partitions that are down are down for every node, and
    /// sending no requests to any node would not help. For the same reason, one member will do where
    /// the map says that no node can have a quorum.
    pub async fn reaches_most_keys(self: &Arc<Self>, limit: Duration) -> bool {
        let probe = |number| self.reaches(self.sample_key(number), limit);
        let probes: FuturesUnordered<_> = (0..SAMPLE_KEYS).map(probe).collect();
        let most = SAMPLE_KEYS / 2 + 1;
        probes.filter(|&reached| async move { reached }).take(most).count().await == most
    }

    /// A far cheaper look, at the members of just one of those keys, which is another at each `turn`.
    /// If all of them vote and answer, it gives the time of day of one that is on another node.
    ///
    /// A member that has answered a client's request since the last turn is not asked again.
    pub async fn spot_check(self: &Arc<Self>, turn: usize) -> Option<u64> {
        let (node, key) = (&self.node, self.sample_key(turn));
        let route = node.route(&key).ok()?;
        let is_unheard = |&seat: &Seat| !node.health.take_heard(route.disks[seat].disk);
        let unheard = Vec::from_iter((0..REPLICAS).filter(is_unheard));
        let next = node.route(&self.sample_key(turn + 1)).ok()?;
        next.disks.iter().for_each(|it| _ = node.health.take_heard(it.disk));

        let members = &route.disks[..REPLICAS];
        let is_well =
            |it: &Member| it.presence == Presence::Up && it.votes && !it.is_on_probation();
        members.iter().all(is_well).then_some(())?;
        let peer = members.iter().map(|it| it.node).find(|&it| it != node.id)?;
        let stats =
            unheard.into_iter().map(|seat| node.ask(&route, seat, Op::Stat { key: key.clone() }));
        match futures::try_join!(node.call(peer, Request::Clock), try_join_all(stats)) {
            Ok((Reply::Clock(wall_ms), _)) => Some(wall_ms),
            _ => None,
        }
    }

    fn sample_key(&self, number: usize) -> Key {
        key::probe(self.node.id.0 as usize * SAMPLE_KEYS + number % SAMPLE_KEYS)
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
